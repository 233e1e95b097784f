package fsm

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// A release appends fields to its records, and encodes them even while they are zero. Replicas that applied one
// command with different releases therefore store different bytes. The canonical form of a value is its MessagePack
// encoding without the trailing zero fields of each record, so it is the same in every release. It also sorts the
// entries of a map, which each replica encodes in another order.

// The delimiters of the canonical form. No encoded scalar starts with one of them.
const (
	arrayStartMarker = 0x90
	mapStartMarker   = 0x80
	endMarker        = 0xc1
	malformedMarker  = 0x91
)

// valueLayout has what MessagePack omits of a Go type: it encodes a record and a slice alike, and a pointer as its
// target. A nil layout takes each array for a record, and so ignores zero elements at the end of a slice.
type valueLayout struct {
	isPointer, isSlice bool
	// fields belongs to a struct, and element to a slice, an array or a map.
	fields  []*valueLayout
	element *valueLayout
}

// payloadLayout is that of a recorded response. Its type is unknown, and its byte strings may be encoded records.
var payloadLayout = &valueLayout{}

// newValueLayout returns the layout of valueType, which must not be recursive.
func newValueLayout(valueType reflect.Type) *valueLayout {
	layout := &valueLayout{isSlice: valueType.Kind() == reflect.Slice}
	switch valueType.Kind() {
	case reflect.Pointer:
		layout = newValueLayout(valueType.Elem())
		layout.isPointer = true
	case reflect.Slice, reflect.Array, reflect.Map:
		layout.element = newValueLayout(valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			if field.IsExported() && field.Tag.Get("msg") != "-" {
				layout.fields = append(layout.fields, newValueLayout(field.Type))
			}
		}
	}
	return layout
}

func (l *valueLayout) getChild(index int) *valueLayout {
	switch {
	case l == nil, l == payloadLayout:
		return l
	case index < len(l.fields):
		return l.fields[index]
	}
	return l.element
}

// appendCanonical appends the canonical form of data, a sequence of values of which the first has layout. Data that
// is not MessagePack is appended whole.
func appendCanonical(output, data []byte, layout *valueLayout) []byte {
	encoder := canonicalEncoder{input: data, output: output}
	keptLength := len(output)
	for ; len(encoder.input) > 0 && encoder.err == nil; layout = nil {
		if !encoder.encodeValue(layout) {
			keptLength = len(encoder.output)
		}
	}
	if encoder.err != nil {
		return append(append(encoder.output[:len(output)], malformedMarker), data...)
	}
	return append(encoder.output[:keptLength], endMarker)
}

type canonicalEncoder struct {
	input, output []byte
	err           error
}

// encodeValue moves one value from input to output, and reports whether it is the zero value of its type.
func (e *canonicalEncoder) encodeValue(layout *valueLayout) (isZero bool) {
	isPointer, isSlice := layout != nil && layout.isPointer, layout != nil && layout.isSlice
	valueType, start := msgp.NextType(e.input), e.input
	switch valueType {
	case msgp.ArrayType:
		return e.encodeArray(layout, isSlice) && !isPointer
	case msgp.MapType:
		return e.encodeMap(layout) && !isPointer
	}
	if e.input, e.err = msgp.Skip(start); e.err != nil {
		return false
	}
	encoded := start[:len(start)-len(e.input)]
	if record := findEncodedRecord(encoded, layout); record != nil {
		e.output = appendCanonical(e.output, record, layout)
	} else {
		e.output = append(e.output, encoded...)
	}
	return valueType == msgp.NilType || !isPointer && isZeroScalar(valueType, encoded, isSlice)
}

func (e *canonicalEncoder) encodeArray(layout *valueLayout, isSlice bool) (isZero bool) {
	var elementCount uint32
	elementCount, e.input, e.err = msgp.ReadArrayHeaderBytes(e.input)
	e.output = append(e.output, arrayStartMarker)
	emptyLength, keptLength := len(e.output), len(e.output)
	for index := 0; index < int(elementCount) && e.err == nil; index++ {
		if !e.encodeValue(layout.getChild(index)) || isSlice {
			keptLength = len(e.output)
		}
	}
	e.output = append(e.output[:keptLength], endMarker)
	return keptLength == emptyLength
}

func (e *canonicalEncoder) encodeMap(layout *valueLayout) (isEmpty bool) {
	var entryCount uint32
	entryCount, e.input, e.err = msgp.ReadMapHeaderBytes(e.input)
	e.output = append(e.output, mapStartMarker)
	var entries [][]byte
	for start := len(e.output); len(entries) < int(entryCount) && e.err == nil; e.output = e.output[:start] {
		e.encodeValue(nil)
		if e.err == nil {
			e.encodeValue(layout.getChild(0))
		}
		entries = append(entries, bytes.Clone(e.output[start:]))
	}
	slices.SortFunc(entries, bytes.Compare)
	e.output = append(append(e.output, bytes.Join(entries, nil)...), endMarker)
	return entryCount == 0
}

// findEncodedRecord returns the content of a byte string in a payload, if that starts like a record.
func findEncodedRecord(encoded []byte, layout *valueLayout) []byte {
	if layout == payloadLayout && msgp.NextType(encoded) == msgp.BinType {
		if content, _, _ := msgp.ReadBytesZC(encoded); msgp.NextType(content) == msgp.ArrayType {
			return content
		}
	}
	return nil
}

func isZeroScalar(valueType msgp.Type, encoded []byte, isSlice bool) bool {
	const zeroInteger, emptyString, falseBoolean = 0x00, 0xa0, 0xc2
	switch valueType {
	case msgp.BinType:
		content, _, _ := msgp.ReadBytesZC(encoded) // msgp.Skip has validated it
		return len(content) == 0 || !isSlice && hasOnlyZeroBytes(content)
	case msgp.Float32Type, msgp.Float64Type:
		return hasOnlyZeroBytes(encoded[1:])
	}
	return encoded[0] == zeroInteger || encoded[0] == emptyString || encoded[0] == falseBoolean
}

func hasOnlyZeroBytes(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
