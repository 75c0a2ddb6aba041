package datagram_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// most is the length of each list or text that may be longer than a node has accelerators, or must be shorter, by its field's name.
var most = map[string]int{
	"Feeders": lease.MaxFeeders, "Pages": lease.MaxFeeders, "Covers": lease.MaxFeeders, "Caps": lease.MaxFeeders + 1,
	"Cuts": curtail.MaxCuts, "Entries": curtail.MaxCuts, "Name": state.MaxNameBytes, "Limit": state.MaxNameBytes, "address": state.MaxTextBytes,
	"Loads": 128, "Changes": 128, "Ended": 128, "Rows": 128, "Bits": 128,
}

// stuffer fills every field of a message, however deep. With no random source, it makes each as long as it can be.
type stuffer struct{ random *rand.Rand }

func (s stuffer) upTo(limit int) int {
	if s.random == nil {
		return limit
	}
	return s.random.IntN(limit+1) >> s.random.IntN(6)
}

func (s stuffer) stuff(name string, v reflect.Value) {
	length, known := most[name]
	if !known {
		length = site.MaxAccelerators
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(-1 << s.upTo(v.Type().Bits()-1))
	case v.CanUint():
		v.SetUint(1<<s.upTo(v.Type().Bits()) - 1)
	case v.CanFloat():
		v.SetFloat(math.Pi * float64(s.upTo(100)))
	case kind == reflect.Bool:
		v.SetBool(s.upTo(8) > 0)
	case kind == reflect.String:
		v.SetString(strings.Repeat("x", s.upTo(length)))
	case kind == reflect.Pointer && s.upTo(100) > 0:
		v.Set(reflect.New(v.Type().Elem()))
		s.stuff(name, v.Elem())
	case kind == reflect.Slice:
		for i := range s.upTo(length) {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			s.stuff(name, v.Index(i))
		}
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for id := range 1 + s.upTo(lease.MaxAllocators-1) {
			address := reflect.New(v.Type().Elem()).Elem()
			s.stuff("address", address)
			v.SetMapIndex(reflect.ValueOf(id).Convert(v.Type().Key()), address)
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			s.stuff(field.Name, value)
		}
	}
}

// messages returns one of each kind. A message between servers has one thing to say, and perhaps a Status.
func (s stuffer) messages() []any {
	all := []any{new(datagram.HailBody), new(datagram.RequestBody), new(datagram.ReplyBody), new(datagram.Roster), new(datagram.Edition)}
	for _, message := range all {
		s.stuff("", reflect.ValueOf(message).Elem())
	}
	for field := range reflect.TypeFor[allocator.Message]().Fields() {
		message := new(allocator.Message)
		s.stuff("", reflect.ValueOf(&message.Status).Elem())
		s.stuff(field.Name, reflect.ValueOf(message).Elem().FieldByIndex(field.Index))
		if pong := message.Pong; pong != nil { // it has a Book or a Revision, and never both
			other := *message
			other.Pong = new(*pong)
			other.Pong.Book, pong.Revision = nil, nil
			all = append(all, &other)
		}
		all = append(all, message)
	}
	return all
}

// Seed 0 has the longest message of each kind, such as the Book of 512 feeders and the request of a node with 64 jobs.
func TestEveryMessageGoesInPacketsUnder1400BytesAndSurvivesTheLossOfOne(t *testing.T) {
	const ipv6AndUDP = 48
	keys := datagram.Keys{datagram.NewKey([32]byte{1})}
	var opener datagram.Opener
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := stuffer{random}
		if seed == 0 {
			s.random = nil
		}
		for i, message := range s.messages() {
			var plain bytes.Buffer
			var packets [][]byte
			datagram.Plain(&plain, datagram.Header{From: 1}, message)
			keys[0].Seal(plain.Bytes(), func(packet []byte) { packets = append(packets, packet) })
			_, hail := message.(*datagram.HailBody)
			if hail && (len(packets) > 1 || len(datagram.WithEra(packets[0], 1)) > datagram.MaxSent) {
				t.Fatalf("seed %d: a hail and its era do not fit one datagram", seed)
			}
			if slices.ContainsFunc(packets, func(packet []byte) bool { return len(packet)+ipv6AndUDP >= 1400 }) {
				t.Fatalf("seed %d: message %d, of %d bytes, has a packet that is too long", seed, i, plain.Len())
			}

			random.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
			if len(packets) > 1 {
				packets[0] = bytes.Clone(packets[1]) // one is lost, and one comes twice
			}
			kind := reflect.TypeOf(message).Elem()
			got, want, arrivals := reflect.New(kind).Interface(), reflect.New(kind).Interface(), 0
			for _, packet := range packets {
				_, err := opener.Open(keys, packet, got)
				if err == nil {
					arrivals++
				} else if !errors.Is(err, datagram.ErrPartial) {
					t.Fatalf("seed %d, message %d: %v", seed, i, err)
				}
			}
			err := codec.Decode(codec.Encode(message), want)
			if err != nil || arrivals != 1 || !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: message %d, of %d bytes, arrived %d times, or changed: %v", seed, i, plain.Len(), arrivals, err)
			}
		}
	}
}
