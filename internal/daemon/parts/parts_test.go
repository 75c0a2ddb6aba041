package parts

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"
)

func randomMessage(random *rand.Rand, length int) []byte {
	message := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint64()), byte(random.Uint64())}).Read(message)
	return message
}

// Several messages are on their way at once, often of one length. Their parts are lost, repeated and shuffled.
func TestAMessageArrivesWholeWithAnyEnoughOfItsParts(t *testing.T) {
	var arrived, lost int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		lengths := []int{MaxSize + 1, 2 * maxPiece, 2*maxPiece + 1, MaxSize + 1 + random.IntN(70_000), MaxSize + 1 + random.IntN(5000)}
		count := 1 + random.IntN(12)
		if seed < 3 {
			lengths, count = []int{204 * maxPiece, 204*maxPiece + 1, MaxMessage}[seed:][:1], 1 // where the code changes, and the longest
		}
		type sent struct {
			message, index int
			part           []byte
		}
		var messages [][]byte
		var flying []sent
		for m := range count {
			messages = append(messages, randomMessage(random, lengths[random.IntN(len(lengths))]))
			for i, part := range Split(uint64(m), messages[m]) {
				if len(part) > MaxSize {
					t.Fatalf("seed %d: a part has %d bytes", seed, len(part))
				}
				copies := []int{0, 1, 1, 1, 1, 2, 3}[random.IntN(7)]
				flying = append(flying, slices.Repeat([]sent{{m, i, part}}, copies)...)
			}
		}
		random.Shuffle(len(flying), func(i, j int) { flying[i], flying[j] = flying[j], flying[i] })

		var joiner Joiner
		seen, distinct := map[[2]int]bool{}, make([]int, count)
		lost += count
		for _, f := range flying {
			var want []byte
			if !seen[[2]int{f.message, f.index}] {
				seen[[2]int{f.message, f.index}] = true
				distinct[f.message]++
				if distinct[f.message] == (len(messages[f.message])+maxPiece-1)/maxPiece {
					want, arrived, lost = messages[f.message], arrived+1, lost-1
				}
			}
			buffer := bytes.Clone(f.part)
			got := joiner.Take(buffer)
			clear(buffer)
			if !bytes.Equal(got, want) {
				t.Fatalf("seed %d: part %d of message %d gave %d bytes, which are not the %d that were due", seed, f.index, f.message, len(got), len(want))
			}
		}
	}
	if arrived < 1000 || lost < 50 {
		t.Errorf("only %d messages arrived and %d were lost", arrived, lost)
	}
}

func TestNoMessageIsLostAsOftenAsOnePacket(t *testing.T) {
	for length := MaxSize + 1; length <= MaxMessage; length += maxPiece {
		c := cutOf(length)
		for loss, most := range map[float64]float64{0.001: 0.00001, 0.01: 0.0006, 0.05: 0.05, 0.1: 0.1} {
			if lost := (distuv.Binomial{N: float64(c.data + c.parity), P: loss}).Survival(float64(c.parity)); lost > most {
				t.Fatalf("where %g of the packets are lost, %g of the messages of %d bytes are", loss, lost, length)
			}
		}
	}
}

func TestMessagesThatNeverEndTakeBoundedMemoryAndStopNoOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, length := range []int{2000, 200_000} {
		var joiner Joiner
		message := randomMessage(random, length)
		for id := range uint64(2 * maxMessages) {
			for _, part := range Split(id, message)[:cutOf(length).data-1] {
				joiner.Take(part)
			}
		}
		held := 0
		for _, m := range joiner.messages {
			held += len(slices.Concat(m.pieces...))
		}
		if held > maxHeld || len(joiner.messages) > maxMessages {
			t.Errorf("it holds %d bytes of %d messages", held, len(joiner.messages))
		}
		if !slices.ContainsFunc(Split(math.MaxUint64, message), func(part []byte) bool { return bytes.Equal(joiner.Take(part), message) }) {
			t.Errorf("the next message of %d bytes did not arrive", length)
		}
	}
}

// A node has a key, and may send anything.
func FuzzTake(f *testing.F) {
	sound := Split(1, make([]byte, 2000))
	f.Add(sound[0], sound[2])
	f.Add(sound[0], sound[1][:500])
	f.Add(sound[0], Split(1, make([]byte, 9000))[7])
	f.Add([]byte{}, make([]byte, headSize))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var joiner Joiner
		if joiner.Take(first) != nil || len(joiner.Take(second)) > len(first)+len(second) {
			t.Error("it made more than it was given")
		}
	})
}

// BenchmarkBook carries about the Book of 160 feeders, and loses the first part.
func BenchmarkBook(b *testing.B) {
	message := make([]byte, 16_000)
	var joiner Joiner
	for id := uint64(0); b.Loop(); id++ {
		for _, part := range Split(id, message)[1:] {
			joiner.Take(part)
		}
	}
}
