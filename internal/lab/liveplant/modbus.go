package liveplant

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"math"
	"time"

	"github.com/simonvetter/modbus"

	"splay/internal/base/site"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// StoreOrder is an order, and when it reached the store.
type StoreOrder struct {
	At time.Duration
	battery.Order
}

// storeMap lays the simulated store's points out in one run of holding registers, with the order first.
var storeMap = func() (m registers.Map) {
	points := []registers.Point{
		registers.Low, registers.High, registers.Target, registers.Term,
		registers.Remaining, registers.Charge, registers.Power, registers.Feed, registers.Units, registers.Heartbeat,
	}
	for i, point := range points {
		m = append(m, registers.Register{Point: point, Address: uint16(2 * i), Type: registers.Float32, Scale: 1})
	}
	return m
}()

// StoreLink returns the link to a simulated store that is served at an address.
func StoreLink(address string) registers.Link {
	return registers.Link{Address: address, Unit: 1, Map: storeMap}
}

// ServeStore serves the scenario's store by Modbus TCP until ctx ends.
func (p *Plant) ServeStore(ctx context.Context, address string) error {
	// Each controller that is killed or paused may leave a connection behind.
	const mostClients, idleAfter = 64, 10 * time.Second
	config := modbus.ServerConfiguration{URL: "tcp://" + address, Timeout: idleAfter, MaxClients: mostClients, Logger: log.New(io.Discard, "", 0)}
	server, err := modbus.NewServer(&config, &storeServer{plant: p})
	if err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = server.Stop() })
	return nil
}

// storeServer is the store's controller. The plant's mutex guards it.
type storeServer struct {
	plant *Plant
	// last is the latest order, which stays in its registers after it has lapsed.
	last battery.Order
}

func (*storeServer) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*storeServer) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*storeServer) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

// HandleHoldingRegisters answers at the present instant of the physics. A muted store takes nothing, and answers too late.
func (s *storeServer) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	p := s.plant
	if !p.begun.Load() {
		return nil, modbus.ErrServerDeviceBusy
	}
	p.step()
	p.mu.Lock()
	if p.scenario.StoreMuted(p.now) {
		p.mu.Unlock()
		time.Sleep(2 * battery.Transit)
		return nil, modbus.ErrGWTargetFailedToRespond
	}
	defer p.mu.Unlock()
	if request.IsWrite {
		return nil, s.takeOrder(request)
	}
	words, err := s.words()
	end := int(request.Addr) + int(request.Quantity)
	if err != nil || end > len(words) {
		return nil, modbus.ErrIllegalDataAddress
	}
	return words[request.Addr:end], nil
}

// takeOrder takes a write of one whole order, and no other.
func (s *storeServer) takeOrder(request *modbus.HoldingRegistersRequest) error {
	places := storeMap.Order()
	if request.Addr != 0 || len(request.Args) != places[len(places)-1].End() {
		return modbus.ErrIllegalDataAddress
	}
	data, _ := binary.Append(nil, binary.BigEndian, request.Args) // words have a fixed size
	figures := map[registers.Point]float64{}
	for _, r := range places {
		figures[r.Point] = r.Decode(data[2*r.Address:])
		if sane := math.Abs(figures[r.Point]) < 1e13; !sane {
			return modbus.ErrIllegalDataValue
		}
	}
	s.last = battery.Order{
		Low: site.Watts(figures[registers.Low]), High: site.Watts(figures[registers.High]),
		Charge: figures[registers.Target] / 100, Term: time.Duration(min(figures[registers.Term], time.Hour.Seconds())) * time.Second,
	}
	p := s.plant
	p.store.Order(p.now, s.last)
	p.readout.Orders = append(p.readout.Orders, StoreOrder{p.now, s.last})
	return nil
}

// words returns every register.
func (s *storeServer) words() (words []uint16, err error) {
	p := s.plant
	reading := p.store.Read(p.now)
	figures := map[registers.Point]float64{
		registers.Low: float64(s.last.Low), registers.High: float64(s.last.High), registers.Target: 100 * s.last.Charge,
		registers.Term: s.last.Term.Seconds(), registers.Remaining: reading.Holds.Term.Seconds(),
		registers.Charge: 100 * reading.Charge, registers.Power: float64(reading.Giving), registers.Feed: float64(reading.Feed),
		registers.Units: float64(reading.Units), registers.Heartbeat: float64(p.now / time.Second % math.MaxUint16),
	}
	for _, r := range storeMap {
		data, err := r.Encode(figures[r.Point])
		if err != nil {
			return nil, err
		}
		words = append(words, binary.BigEndian.Uint16(data), binary.BigEndian.Uint16(data[2:]))
	}
	return words, nil
}
