package fsm

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

func encodeValues(t *testing.T, values ...any) (data []byte) {
	for _, value := range values {
		var err error
		data, err = msgp.AppendIntf(data, value)
		require.NoError(t, err)
	}
	return data
}

func TestAppendedZeroFieldsKeepTheCanonicalForm(t *testing.T) {
	type item struct{ ID int }
	type row struct {
		Items  []item
		Parent *item
	}
	zeros := []any{0, false, "", nil, 0.0, []byte{}, make([]byte, 16), []any{}, []any{0, ""}, map[string]any{}}
	for _, layout := range []*valueLayout{nil, newValueLayout(reflect.TypeFor[row]())} {
		encodeRow := func(appended ...any) []byte {
			extend := func(fields ...any) []any { return append(fields, appended...) }
			return appendCanonical(nil, encodeValues(t, extend(extend([]any{extend(1), extend(0)}, extend(0)))...), layout)
		}
		require.Equal(t, encodeRow(), encodeRow(zeros...))
		for _, value := range []any{1, -1, true, "\x00", 0.5, []byte{0, 1}, []any{0, 1}, map[string]any{"": 0}} {
			require.NotEqual(t, encodeRow(), encodeRow(0, value), "%#v", value)
		}
	}
}

func TestOrderOfMapEntriesKeepsTheCanonicalForm(t *testing.T) {
	encodeMap := func(keysAndValues ...any) []byte {
		return appendCanonical(nil, append(msgp.AppendMapHeader(nil, 2), encodeValues(t, keysAndValues...)...), nil)
	}
	require.Equal(t, encodeMap("a", "1", "b", "2"), encodeMap("b", "2", "a", "1"))
	require.NotEqual(t, encodeMap("a", "1", "b", "2"), encodeMap("a", "2", "b", "1"))
}

// fillRandomly prefers zero values, on which the canonical form could confuse two values.
func fillRandomly(random *rand.Rand, value reflect.Value) {
	if !value.CanSet() || random.IntN(3) > 0 {
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(random, value.Elem())
	case reflect.Struct:
		for _, field := range value.Fields() {
			fillRandomly(random, field)
		}
	case reflect.Slice:
		length := random.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		fallthrough
	case reflect.Array:
		for index := range min(value.Len(), 2) {
			fillRandomly(random, value.Index(index))
		}
	case reflect.Map:
		value.Set(reflect.ValueOf(map[string]string{"": []string{"", "a"}[random.IntN(2)]}))
	case reflect.String:
		value.SetString("\x00")
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}

func TestDifferentValuesHaveDifferentCanonicalForms(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, message := range []codec.Message{&core.File{}, &core.Content{}, &core.Policy{}, &State{}, &routing.Request{}} {
		valueType := reflect.TypeOf(message).Elem()
		layout, encodings := newValueLayout(valueType), map[string][]byte{}
		for range 20_000 {
			value := reflect.New(valueType)
			fillRandomly(random, value.Elem())
			encoded := codec.Encode(codec.AsMessage(value.Interface()))
			canonical := string(appendCanonical(nil, encoded, layout))
			if other, exists := encodings[canonical]; exists && !bytes.Equal(other, encoded) {
				require.FailNow(t, "two values have one canonical form", "%s: %x and %x", valueType, other, encoded)
			}
			encodings[canonical] = encoded
		}
		require.Greater(t, len(encodings), 10, valueType)
	}
}

func TestEachDamagedBitThatChangesARowChangesTheCanonicalForm(t *testing.T) {
	encoded := codec.Encode(&core.File{Path: "builds/7/app", Size: 300, Ref: core.RefID{1, 2}, Modified: 1 << 40})
	appendValue := newValueEncoder(reflect.TypeFor[core.File]())
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		var decoded core.File
		if codec.Decode(damaged, &decoded) != nil || !bytes.Equal(encoded, codec.Encode(&decoded)) {
			require.NotEqual(t, appendValue(nil, encoded), appendValue(nil, damaged), "bit %d of %x", bit, encoded)
		}
	}
}

func TestResultsAreComparedByResponseAndErrorClass(t *testing.T) {
	encodeResult := func(code uint8, message string, response ...any) []byte {
		result := routing.Result{Payload: encodeValues(t, response), Failure: core.Failure{Code: code, Message: message}}
		return appendResult(nil, codec.Encode(&result))
	}
	released := encodeResult(1, "old text", 5, encodeValues(t, []any{"a"}))
	require.Equal(t, released, encodeResult(1, "new text", 5, encodeValues(t, []any{"a", 0}), false))
	require.NotEqual(t, released, encodeResult(2, "old text", 5, encodeValues(t, []any{"a"})))
	require.NotEqual(t, released, encodeResult(1, "old text", 6, encodeValues(t, []any{"a"})))
	require.NotEqual(t, released, encodeResult(1, "old text", 5, encodeValues(t, []any{"b"})))
}
