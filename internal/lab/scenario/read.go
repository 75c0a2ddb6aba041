package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes is the size of the largest file that is read.
const MaxFileBytes = 16 << 20

// Load reads and checks a file. Its errors name the file, the field and the cause.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return Read(path, file)
}

// Read is Load for a file that is already open.
func Read(path string, file io.Reader) (*Scenario, error) {
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario: JSON in UTF-8, or in UTF-16 with a byte order mark.
func Parse(data []byte) (*Scenario, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("larger than the limit of %d MiB", MaxFileBytes>>20)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	s, err := decode(data, Defaults())
	if err == nil && len(s.Kinds) > 0 {
		// A kind's defaults are the site's own figures, which may come after it in the file.
		s, err = decode(data, s)
	}
	if err != nil {
		return nil, explain(data, err)
	}
	if err := s.complete(); err != nil {
		return nil, err
	}
	return s, nil
}

// decode reads a file in which a kind of node is like those of another scenario, where it does not say.
func decode(data []byte, like *Scenario) (*Scenario, error) {
	options := json.WithUnmarshalers(json.JoinUnmarshalers(
		json.UnmarshalFromFunc(readWhole[int]),
		json.UnmarshalFromFunc(readWhole[int32]),
		json.UnmarshalFromFunc(readWhole[int64]),
		json.UnmarshalFromFunc(keepOnNull[float64]),
		json.UnmarshalFromFunc(keepOnNull[string]),
		json.UnmarshalFromFunc(keepOnNull[bool]),
		json.UnmarshalFromFunc(keepOnNull[Range]),
		json.UnmarshalFromFunc(keepOnNull[Curve]),
		json.UnmarshalFromFunc(keepOnNull[Accelerator]),
		json.UnmarshalFromFunc(keepOnNull[Network]),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, g *Group) error { *g = DefaultGroup(missing); return json.SkipFunc }),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, s *Store) error { *s = defaultStore; return json.SkipFunc }),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, e *Event) error { e.AtS, e.ForS = missing, missing; return json.SkipFunc }),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, k *Kind) error {
			k.NodeBaseW, k.Accelerator = like.Site.NodeBaseW, like.Accelerator
			k.Accelerator.SpeedCurve = slices.Clone(like.Accelerator.SpeedCurve)
			return json.SkipFunc
		}),
	))
	s := Defaults()
	return s, json.Unmarshal(data, s, options, json.RejectUnknownMembers(true))
}

// JSON returns the scenario as a file that Parse reads back unchanged.
func (s *Scenario) JSON() ([]byte, error) { return json.Marshal(s, jsontext.Multiline(true)) }

// keepOnNull makes null mean the default, as an absent field does.
func keepOnNull[T any](decoder *jsontext.Decoder, _ *T) error {
	if decoder.PeekKind() != 'n' {
		return json.SkipFunc
	}
	return decoder.SkipValue()
}

// readWhole takes 8.0 and 2e3 for whole numbers too, as scripts often write them so.
func readWhole[T int | int32 | int64](decoder *jsontext.Decoder, into *T) error {
	value, err := decoder.ReadValue()
	if err != nil || value.Kind() == 'n' {
		return err
	}
	if whole, err := strconv.ParseInt(string(value), 10, 64); err == nil && int64(T(whole)) == whole {
		*into = T(whole)
		return nil
	}
	number, err := strconv.ParseFloat(string(value), 64)
	if err != nil || float64(T(number)) != number {
		return fmt.Errorf("want a whole number, not %.40s", value)
	}
	*into = T(number)
	return nil
}

// UnmarshalJSON reads a number or [low, high].
func (r *Range) UnmarshalJSON(data []byte) error {
	var pair [2]float64
	if json.Unmarshal(data, &pair[0]) == nil {
		pair[1] = pair[0]
	} else if json.Unmarshal(data, &pair) != nil {
		return fmt.Errorf("want a number or [low, high], not %.40s", data)
	}
	*r = Range{pair[0], pair[1]}
	return nil
}

// MarshalJSON writes [low, high].
func (r Range) MarshalJSON() ([]byte, error) { return json.Marshal([2]float64{r.Low, r.High}) }

// UnmarshalJSON reads "scattered", "locked" or a number of clusters.
func (s *Start) UnmarshalJSON(data []byte) error {
	clusters, err := strconv.ParseFloat(string(data), 64)
	switch text := string(data); {
	case text == `"scattered"` || text == "null":
		*s = 0
	case text == `"locked"`:
		*s = 1
	case err == nil && clusters >= 1 && float64(Start(clusters)) == clusters:
		*s = Start(clusters)
	default:
		return fmt.Errorf(`want "scattered", "locked" or a number of clusters from 1, not %.40s`, data)
	}
	return nil
}

// UnmarshalText reads a target as the file spells it.
func (t *Target) UnmarshalText(text []byte) error {
	word, number, numbered := strings.Cut(string(text), ":")
	n, err := strconv.Atoi(strings.TrimSpace(number))
	switch kind := TargetKind(word); {
	case (kind == Leader || kind == Follower || kind == Allocator) && !numbered:
		*t = Target{Kind: kind}
	case (kind == Controllers || kind == Nodes || kind == Feeder) && err == nil:
		*t = Target{kind, n}
	default:
		return fmt.Errorf(`want "leader", "follower", "allocator", "controllers:K", "nodes:K" or "feeder:I", not %.40q`, text)
	}
	return nil
}

// MarshalText writes a target as the file spells it.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

func (t Target) String() string {
	if t.Kind == Leader || t.Kind == Follower || t.Kind == Allocator {
		return string(t.Kind)
	}
	return fmt.Sprintf("%s:%d", t.Kind, t.N)
}

// explain rewords a decoder's error for the person who wrote the file.
func explain(data []byte, err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		line := 1 + bytes.Count(data[:min(int(syntax.ByteOffset), len(data))], []byte("\n"))
		return fmt.Errorf("line %d, in %s: not valid JSON (which has no comments or trailing commas): %w", line, fieldName(syntax.JSONPointer), syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	field := fieldName(semantic.JSONPointer)
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("%s: unknown field", field)
	case semantic.Err != nil && semantic.GoType != reflect.TypeFor[Target]() || semantic.JSONKind == '"' && semantic.Err != nil:
		return fmt.Errorf("%s: %w", field, semantic.Err)
	default:
		return fmt.Errorf("%s: want %s, not %s", field, wanted(semantic.GoType), found[semantic.JSONKind])
	}
}

var found = map[jsontext.Kind]string{
	'"': "text in quotes", '0': "a number", 't': "true", 'f': "false", 'n': "null", '{': "an object", '[': "a list",
}

func wanted(t reflect.Type) string {
	switch kind := t.Kind(); {
	case kind == reflect.String || t == reflect.TypeFor[Target]():
		return "text in quotes"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Struct:
		return "an object"
	case kind == reflect.Slice || kind == reflect.Array:
		return "a list"
	default:
		return "a number"
	}
}

// fieldName spells /jobs/2/duty as jobs[2].duty.
func fieldName(pointer jsontext.Pointer) string {
	var name strings.Builder
	for token := range pointer.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			name.WriteString("[" + token + "]")
		} else {
			quoted := strconv.Quote(token) // keeps control characters off the terminal
			name.WriteString("." + quoted[1:len(quoted)-1])
		}
	}
	if name.Len() == 0 {
		return "the file"
	}
	return strings.TrimPrefix(name.String(), ".")
}
