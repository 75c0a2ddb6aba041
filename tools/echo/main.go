// Echo measures the floor under an allocator's cost on this machine: a server with the same
// sockets, cipher and sizes of datagram, which does nothing with what it is sent.
// Its nodes are a second process, on loopback.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"splay/internal/daemon/datagram"
)

// A node with one job sends and gets datagrams of about these sizes.
var request, reply = bodyFor(343), bodyFor(220)

type body struct{ Text string }

// bodyFor returns a body whose sealed datagram has a size.
func bodyFor(size int) (b body) {
	var plain bytes.Buffer
	key := datagram.NewKey([32]byte{})
	for sealed := 0; sealed < size; {
		b.Text += "x"
		datagram.Plain(&plain, datagram.Header{}, &b)
		key.Seal(plain.Bytes(), func(packet []byte) { sealed = len(packet) })
	}
	return b
}

var (
	nodes  = flag.Int("nodes", 1640, "nodes, each with its own key and socket")
	rate   = flag.Int("rate", 15_000, "requests a second")
	length = flag.Duration("for", 10*time.Second, "how long to measure")
	server = flag.String("ask", "", "be the nodes, of the server at this address")
)

func main() {
	flag.Parse()
	if *nodes < 1 || *rate < 1 {
		log.Fatal("-nodes and -rate must be at least 1")
	}
	keys := make([]datagram.Key, *nodes)
	for i := range keys {
		keys[i] = datagram.NewKey([32]byte{byte(i), byte(i >> 8)})
	}
	run := serve
	if *server != "" {
		run = ask
	}
	if err := run(keys); err != nil {
		log.Fatal(err)
	}
}

func serve(keys []datagram.Key) error {
	socket, _, err := datagram.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	watch, err := datagram.NewWatch(socket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = watch.Close() })
	load := exec.CommandContext(ctx, os.Args[0], append(os.Args[1:], "-ask", socket.Address().String())...)
	load.Stderr = os.Stderr
	if err := load.Start(); err != nil {
		return err
	}

	reader, sender, answered := socket.NewReader(), socket.NewSender(), 0
	var opener datagram.Opener
	var packets [datagram.BatchSize]bytes.Buffer
	before := processorTime()
	for taken := 0; watch.Wait(taken) == nil; answered += taken {
		taken = 0
		for full := true; full; {
			batch := reader.Read()
			for i, arrival := range batch {
				header, _ := datagram.Peek(arrival.Packet)
				if int(header.From) >= len(keys) {
					continue
				}
				key, err := opener.Open(keys[header.From:][:1], arrival.Packet, &struct{}{})
				if err == nil {
					datagram.Plain(&packets[i], header, &reply)
					key.Seal(packets[i].Bytes(), func(packet []byte) { sender.Queue(packet, arrival.From) })
					taken++
				}
			}
			sender.Flush()
			full = len(batch) == datagram.BatchSize
		}
	}
	spent := processorTime() - before
	_ = load.Wait() // It has been killed.
	fmt.Printf("%.0f requests a second, %.1f µs each\n", float64(answered)/length.Seconds(), spent.Seconds()*1e6/float64(answered))
	return nil
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for another first argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ask has each node ask in turn. Each waits for replies as an agent does, since the server pays to wake it.
func ask(keys []datagram.Key) error {
	conns := make([]net.Conn, len(keys))
	for i := range conns {
		conn, err := net.Dial("udp", *server)
		if err != nil {
			return err
		}
		conns[i] = conn
		go func() {
			for buffer := make([]byte, 512); ; {
				if _, err := conn.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
	var packet bytes.Buffer
	for sent, began := 0, time.Now(); time.Since(began) < *length; time.Sleep(100 * time.Microsecond) {
		for ; float64(sent) < time.Since(began).Seconds()*float64(*rate); sent++ {
			node := sent % len(keys)
			datagram.Plain(&packet, datagram.Header{From: uint32(node)}, &request)
			keys[node].Seal(packet.Bytes(), func(sealed []byte) { _, _ = conns[node].Write(sealed) }) // one that cannot be sent is one that was lost
		}
	}
	return nil
}
