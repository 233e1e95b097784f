package native

import (
	"bytes"
	"encoding/json"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api"
)

const jsonFlushSize = 16 << 10

// jsonObject streams a response with status 200. A json.Encoder would hold all of it in memory until
// the client has read it, and escapes can make it six times as large as its values.
type jsonObject struct {
	response  http.ResponseWriter
	buffer    bytes.Buffer
	encoder   *json.Encoder
	separator string // precedes the next field
	err       error
}

func startJSONObject(w http.ResponseWriter) *jsonObject {
	w.Header().Set("Content-Type", "application/json")
	object := &jsonObject{response: w, separator: "{"}
	object.encoder = json.NewEncoder(&object.buffer)
	return object
}

func (o *jsonObject) writeField(name string, value any) {
	o.writeName(name)
	o.writeValue(value)
}

func (o *jsonObject) writeArray(name string, length int, getElement func(index int) any) {
	o.writeName(name)
	o.buffer.WriteByte('[')
	for index := range length {
		if index > 0 {
			o.buffer.WriteByte(',')
		}
		o.writeValue(getElement(index))
	}
	o.buffer.WriteByte(']')
}

// writeName requires a name that needs no escapes.
func (o *jsonObject) writeName(name string) {
	o.buffer.WriteString(o.separator + `"` + name + `":`)
	o.separator = ","
}

func (o *jsonObject) writeValue(value any) {
	if o.err != nil {
		return
	}
	if o.err = o.encoder.Encode(value); o.err != nil {
		return
	}
	o.buffer.Truncate(o.buffer.Len() - 1) // Encode appends a newline.
	if o.buffer.Len() >= jsonFlushSize {
		_, o.err = o.buffer.WriteTo(o.response)
	}
}

func (o *jsonObject) finishObject() {
	if o.err == nil {
		o.buffer.WriteString("}\n")
		_, o.err = o.buffer.WriteTo(o.response)
	}
	if o.err != nil {
		api.RecordError(o.response, o.err)
	}
}
