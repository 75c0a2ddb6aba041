package codec_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"strings"
	"testing"

	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func encodeReleased(message any) []byte {
	var buffer bytes.Buffer
	codec.AppendReleased(&buffer, message)
	return buffer.Bytes()
}

// checkByPath checks each number that is not 0 against the one that its path gave it.
func checkByPath(t *testing.T, path string, v reflect.Value) {
	want := int64(crc32.ChecksumIEEE([]byte(path))%120 + 1)
	switch {
	case v.IsZero():
	case v.CanInt() && v.Int() != -want, v.CanUint() && v.Uint() != uint64(want), v.CanFloat() && float32(v.Float()) != float32(float64(want)/7):
		t.Errorf("%s was read as %v", path, v)
	case v.Kind() == reflect.Pointer:
		checkByPath(t, path, v.Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			checkByPath(t, fmt.Sprint(path, i), v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			checkByPath(t, path+"."+field.Name, value)
		}
	}
}

// Release 064e19d wrote the file. Every field that it uses has a value which follows from its path.
func TestTheLastReleasesMessagesAreReadAndWrittenAsItDoes(t *testing.T) {
	file, err := os.ReadFile("testdata/064e19d.hex")
	if err != nil {
		t.Fatal(err)
	}
	for i, message := range []any{new(datagram.RequestBody), new(datagram.ReplyBody), new(wire.Telemetry), new(allocator.Message)} {
		released, _ := hex.DecodeString(strings.Fields(string(file))[i])
		later, err := codec.DecodeReleased(released, message)
		if later || err != nil {
			t.Fatalf("%T: later is %v, and the error %v", message, later, err)
		}
		value := reflect.ValueOf(message).Elem()
		checkByPath(t, value.Type().String(), value)

		fields := func(encoded []byte) []byte {
			_, size := binary.Uvarint(encoded)
			return encoded[size:]
		}
		_, stillWritten := message.(*datagram.RequestBody)
		if written := encodeReleased(message); stillWritten && !bytes.HasPrefix(fields(written), fields(released)) {
			t.Errorf("%T is written as %x", message, written)
		}
	}
}

func TestTheLastReleasesFaultsArePassedOver(t *testing.T) {
	released, _ := hex.DecodeString("190700000000000000000000000000000002030102060304050c")
	var got allocator.Message
	later, err := codec.DecodeReleased(released, &got)
	if later || err != nil || !reflect.DeepEqual(got, allocator.Message{Boot: 7}) {
		t.Errorf("read %+v, %v, %v", got, later, err)
	}
}

func TestLaterProgramsLoseNothingInTheLastReleasesEncoding(t *testing.T) {
	for _, kind := range betweenMachines {
		sent, got := reflect.New(kind), reflect.New(kind).Interface()
		(&filler{T: t}).fill(kind.String(), sent.Elem())
		later, err := codec.DecodeReleased(encodeReleased(sent.Interface()), got)
		if !later || err != nil || !reflect.DeepEqual(sent.Interface(), got) {
			t.Errorf("sent %+v\ngot  %+v, %v, %v", sent, got, later, err)
		}
	}
}
