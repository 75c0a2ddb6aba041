//go:build nvml

// Fillertrial runs the filler kernel on a node's first accelerator, and prints what
// the card draws as CSV. It changes no limit or other setting, and needs no root.
//
//	go run -tags nvml ./tools/fillertrial 3s 0 300 450 0
//
// holds each of those least draws, in watts, for 3 s.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
)

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: fillertrial DURATION WATTS...")
	}
	each := check(time.ParseDuration(os.Args[1]))
	node := check(nvml.Open())
	log.Printf("%+v", check(nvml.Find(node)))
	node.UseBallast(nvml.Filler)
	fmt.Println("t_s,least_w,draw_w,limited,read_us")
	begun := time.Now()
	for _, text := range os.Args[2:] {
		least := site.Watts(check(strconv.Atoi(text)))
		check(0, node.SetLeast(0, least))
		for end := time.Now().Add(each); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			asked := time.Now()
			reading := node.Read(0)
			fmt.Printf("%.3f,%d,%.3f,%t,%d\n", asked.Sub(begun).Seconds(), least, reading.Watts, reading.Limited, time.Since(asked).Microseconds())
		}
	}
}
