package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

// filler gives every field, however deep, a value of its own.
type filler struct {
	*testing.T
	count int64
}

func (f *filler) fill(path string, v reflect.Value) {
	f.count = f.count%100 + 1
	switch kind := v.Kind(); {
	case !v.CanSet():
		f.Errorf("%s is not exported, so it works in the simulator and is lost on the network", path)
	case v.CanInt():
		v.SetInt(-f.count)
	case v.CanUint():
		v.SetUint(uint64(f.count))
	case v.CanFloat():
		v.SetFloat(float64(f.count) / 7)
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(path)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(path, v.Elem())
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			f.fill(path+"[]", v.Index(i))
		}
	case kind == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		f.fill(path+" key", key)
		f.fill(path+"[]", value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			f.fill(path+"."+field.Name, value)
		}
	default:
		f.Errorf("%s is a %s, which cannot be sent", path, kind)
	}
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	for _, sent := range []any{
		new(datagram.RequestBody), new(datagram.ReplyBody), new(wire.Telemetry), new(allocator.Message), new(guard.Order), new(guard.Status),
	} {
		value := reflect.ValueOf(sent).Elem()
		(&filler{T: t}).fill(value.Type().String(), value)
		got := reflect.New(value.Type()).Interface()
		err := codec.Decode(codec.Encode(sent), got)
		if diff := cmp.Diff(sent, got); err != nil || diff != "" {
			t.Error(err, diff)
		}
	}
}

func TestReleasesThatDifferByALastFieldUnderstandEachOther(t *testing.T) {
	type (
		short struct{ A int }
		long  struct {
			A int
			B string
		}
		earlier struct {
			Items []short
			After int
		}
		later struct {
			Items []long
			After int
		}
	)
	var old earlier
	if err := codec.Decode(codec.Encode(&later{[]long{{1, "x"}, {2, "y"}}, 3}), &old); err != nil || !reflect.DeepEqual(old, earlier{[]short{{1}, {2}}, 3}) {
		t.Errorf("the earlier release read %+v, %v", old, err)
	}
	var current later
	if err := codec.Decode(codec.Encode(&old), &current); err != nil || !reflect.DeepEqual(current, later{[]long{{A: 1}, {A: 2}}, 3}) {
		t.Errorf("the later release read %+v, %v", current, err)
	}
}

func TestFieldsOfEveryKindMayBeDroppedOrMoved(t *testing.T) {
	type (
		earlier struct {
			A int            `wire:"1"`
			B float32        `wire:"2"`
			C *float64       `wire:"3"`
			D []*int         `wire:"4"`
			E map[int]string `wire:"5"`
			F [2]uint8       `wire:"6"`
			G wire.Lost      `wire:"7"`
			H uint64         `wire:"8"`
			I string         `wire:"9"`
			Z int            `wire:"300"`
		}
		later struct {
			Z int `wire:"300"`
			A int `wire:"1"`
		}
	)
	sent := earlier{1, 2, new(0.0), []*int{nil, new(0)}, map[int]string{0: ""}, [2]uint8{0, 3}, wire.Lost{Offsets: 4}, 1 << 60, "\x00", 5}
	var same earlier
	var other later
	err := errors.Join(codec.Decode(codec.Encode(&sent), &same), codec.Decode(codec.Encode(&sent), &other))
	if err != nil || !reflect.DeepEqual(same, sent) || other != (later{5, 1}) {
		t.Errorf("read %+v and %+v, %v", same, other, err)
	}
}

func TestDamageIsRefused(t *testing.T) {
	whole := codec.Encode(&wire.Assignment{Version: 1 << 40, Tasks: []wire.Task{{Job: 7}}})
	damaged := map[string][]byte{
		"a byte too many":            append(whole, 0),
		"more items than bytes":      {8, 11, 6, 0xff, 0xff, 0xff, 0xff, 0xff, 1},
		"an attempt of over 32 bits": {10, 11, 8, 1, 6, 8, 0xff, 0xff, 0xff, 0xff, 0x7f},
		"a version that is a float":  {5, 5, 1, 0, 0, 0},
	}
	for size := range whole {
		damaged[fmt.Sprint("cut at ", size)] = whole[:size]
	}
	for name, data := range damaged {
		if codec.Decode(data, new(wire.Assignment)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAMessageThatIsDecodedOverAnotherKeepsNothingOfIt(t *testing.T) {
	type (
		short struct{ Items []wire.Assignment }
		long  struct {
			Items []wire.Assignment
			Task  *wire.Task
			Names map[int]string
		}
	)
	var got long
	decode := func(sent any) {
		t.Helper()
		if err := codec.Decode(codec.Encode(sent), &got); err != nil {
			t.Fatal(err)
		}
	}
	first := long{[]wire.Assignment{{Version: 1, Tasks: []wire.Task{{Job: 1}}}, {Version: 2}}, &wire.Task{Job: 3}, map[int]string{4: "x"}}
	second := long{[]wire.Assignment{{Version: 5, Tasks: []wire.Task{{Job: 6}}}}, nil, map[int]string{7: "y"}}
	decode(&first)
	kept := got.Items[0]
	if decode(&second); !reflect.DeepEqual(got, second) || !reflect.DeepEqual(kept, first.Items[0]) {
		t.Errorf("got %+v, and a copy of the item before is now %+v", got, kept)
	}
	decode(&first)
	if decode(&short{}); len(got.Items) > 0 || got.Task != nil || got.Names != nil {
		t.Errorf("an earlier release's empty message left %+v", got)
	}
}

// The bytes are those that release 0.5.0 writes.
func TestEveryKindIsEncodedAsItWasReleased(t *testing.T) {
	type kinds struct {
		Flag          bool
		I             int
		I8            int8
		I16           int16
		I32           int32
		I64           int64
		U             uint
		U8            uint8
		U16           uint16
		U32           uint32
		U64           uint64
		F32           float32
		F64           float64
		Set, Unset    *string
		Slice, Absent []int16
		Map           map[uint32]string
	}
	sent := kinds{
		true, -1 << 40, -100, -30_000, -1 << 30, -1 << 62, 1 << 40, 200, 60_000, 1 << 31, 1 << 63, -1.5, 0.1,
		new(strings.Repeat("\x00", 130)), nil, []int16{1, -1}, nil, map[uint32]string{9: "z"},
	}
	released := "dd01040108ffffffffff3f0cc70110dfd40314ffffffff0718ffffffffffffffff7f1c80808080802020c80124e0d4032880808080082c80808080808080808001" +
		"310000c0bf369a9999999999b93f3b8201" + strings.Repeat("00", 130) + "43030202014b040109017a"
	if got := hex.EncodeToString(codec.Encode(&sent)); got != released {
		t.Errorf("wrote %s", got)
	}
	var got kinds
	if err := codec.Decode(codec.Encode(&sent), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("read %+v, %v", got, err)
	}
}

func TestNumbersOfEveryLengthArrive(t *testing.T) {
	type numbers struct {
		First         uint64
		Padding, Last uint64
	}
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		for _, number := range []uint64{1<<shift - 1, 1 << shift, random.Uint64() >> shift} {
			var got numbers
			sent := numbers{number, math.MaxUint64, number}
			if err := codec.Decode(codec.Encode(&sent), &got); err != nil || got != sent {
				t.Errorf("sent %x, and got %x, %v", sent, got, err)
			}
		}
	}
}

// The decoder writes through raw pointers, so no input may take it out of bounds.
func FuzzDecode(f *testing.F) {
	var message allocator.Message
	(&filler{T: new(testing.T)}).fill("", reflect.ValueOf(&message).Elem())
	f.Add(codec.Encode(&message))
	f.Fuzz(func(t *testing.T, data []byte) {
		var fresh allocator.Message
		freshErr, usedErr := codec.Decode(data, &fresh), codec.Decode(data, &message)
		if (freshErr == nil) != (usedErr == nil) || freshErr == nil && len(codec.Encode(&fresh)) != len(codec.Encode(&message)) {
			t.Errorf("a fresh message became %+v, %v, and a used one %+v, %v", fresh, freshErr, message, usedErr)
		}
	})
}

// Every task of every assignment has such an array.
func TestAnArrayOfZerosTakesNoRoom(t *testing.T) {
	var encoded bytes.Buffer
	codec.Append(&encoded, &struct{ Counts [12]uint32 }{})
	if encoded.Len() > 1 {
		t.Errorf("it takes %d bytes", encoded.Len())
	}
}
