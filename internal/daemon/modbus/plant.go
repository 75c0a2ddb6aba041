// Package modbus reads a battery plant and writes its orders, over Modbus TCP.
//
// Modbus has no identities and no order among its clients, so the last write wins. Three things keep a former
// leader from commanding the plant. Each order has a term, which the plant counts by itself. An order that could not
// be sent in time is never sent: see [punctual]. And the order is read back with every reading, so a leader
// counts only on what the plant was seen to hold.
//
// A gateway may still queue an order that was sent in time. So the leader is told of a write that has had no answer: see [battery.Outcome].
package modbus

import (
	"context"
	"fmt"
	"time"

	gridx "github.com/grid-x/modbus"

	"splay/internal/power/registers"
)

// figures are a plant's points, each in its own unit.
type figures map[registers.Point]float64

// plant is a connection to one plant. It connects when it is first used, and again after any failure.
// One goroutine makes all calls, and gives each a context that has a deadline.
type plant struct {
	link    registers.Link
	handler *gridx.TCPClientHandler
	client  gridx.Client
	// blocks are the requests of one reading. They are nil until SunSpec's models have been looked for, and again once the plant contradicts them.
	blocks []block
	walk   walk
	// deadline is that of the call under way.
	deadline time.Time
	// answered is set by every answer, and unacknowledged says that none has come since an order was written.
	answered, unacknowledged bool
}

// newPlant returns the plant at a link that has been checked.
func newPlant(link registers.Link) *plant {
	p := &plant{link: link}
	p.handler = gridx.NewTCPClientHandler(link.Address, gridx.WithDialer(p.dial))
	p.handler.SlaveID = link.Unit
	p.handler.Timeout = 0      // each call's own deadline applies
	p.handler.IdleTimeout = -1 // the connection stays open
	p.client = gridx.NewClient(p.handler)
	return p
}

// close drops the connection, and with it whatever the plant has yet to receive.
func (p *plant) close() {
	_ = p.handler.Close() // nothing is left to flush
}

// read returns every point that the plant has, those of the order that it holds included.
func (p *plant) read(ctx context.Context) (figures, error) {
	p.deadline, _ = ctx.Deadline()
	read, err := p.readBlocks(ctx)
	if err != nil {
		p.close()
	}
	return read, err
}

func (p *plant) readBlocks(ctx context.Context) (figures, error) {
	if p.blocks == nil {
		found, err := p.findInSunSpec(ctx)
		if err != nil {
			return nil, err
		}
		p.blocks = append(found, adjoining(p.link.Map)...)
	}
	read := figures{}
	for _, b := range p.blocks {
		data, err := p.fetch(ctx, b.input, b.address, b.words)
		if err != nil && !isRefusal(err) {
			return nil, err
		}
		if err == nil {
			err = b.decode(data, read)
		}
		if err != nil { // The plant may have been given other models.
			p.blocks = nil
			return nil, err
		}
	}
	return read, nil
}

// fetch returns the bytes of some registers.
func (p *plant) fetch(ctx context.Context, input bool, address, words int) ([]byte, error) {
	read := p.client.ReadHoldingRegisters
	if input {
		read = p.client.ReadInputRegisters
	}
	data, err := read(ctx, uint16(address), uint16(words))
	p.noteAnswer(err)
	if err == nil && len(data) != 2*words {
		err = fmt.Errorf("the answer has %d bytes", len(data))
	}
	if err != nil {
		return nil, fmt.Errorf("reading registers %d to %d: %w", address, address+words-1, err)
	}
	return data, nil
}

// noteAnswer takes the error of a request. A refusal is an answer too.
func (p *plant) noteAnswer(err error) {
	if err == nil || isRefusal(err) {
		p.answered, p.unacknowledged = true, false
	}
}

// write sends a whole order in one request. After an error the plant may hold either that order or the one before.
//
// An order that gets no answer holds back every cut until the plant answers again. So write first reads a register,
// and a plant that has fallen silent since the last exchange is sent no order.
func (p *plant) write(ctx context.Context, order figures) error {
	p.deadline, _ = ctx.Deadline()
	places := p.link.Map.Order()
	var data []byte
	for _, r := range places {
		encoded, err := r.Encode(order[r.Point])
		if err != nil {
			return err
		}
		data = append(data, encoded...)
	}
	if _, err := p.fetch(ctx, false, int(places[0].Address), len(data)/2); err != nil {
		p.close()
		return err
	}
	p.unacknowledged = true
	_, err := p.client.WriteMultipleRegisters(ctx, places[0].Address, uint16(len(data)/2), data)
	p.noteAnswer(err)
	if err != nil {
		p.close()
		return fmt.Errorf("writing an order at register %d: %w", places[0].Address, err)
	}
	return nil
}

// block is some registers that one request reads.
type block struct {
	input          bool
	address, words int
	decode         func(data []byte, into figures) error
}

// adjoining returns a block for each run of registers that follow one another. A plant may refuse a request that spans an address which it does not use.
func adjoining(m registers.Map) (blocks []block) {
	sorted := m.Sorted()
	for len(sorted) > 0 {
		length := 1
		for length < len(sorted) && sorted[length].Input == sorted[0].Input && int(sorted[length].Address) == sorted[length-1].End() {
			length++
		}
		run := sorted[:length]
		sorted = sorted[length:]
		first := int(run[0].Address)
		decode := func(data []byte, into figures) error {
			for _, r := range run {
				into[r.Point] = r.Decode(data[2*(int(r.Address)-first):])
			}
			return nil
		}
		blocks = append(blocks, block{run[0].Input, first, run[length-1].End() - first, decode})
	}
	return blocks
}
