package s3

import (
	"bytes"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// maxXMLSize admits a list of 10,000 parts with checksums.
	maxXMLSize = 4 << 20
	// xmlItemCost is the memory for each tag or attribute that the reservation by size lacks in a dense document.
	xmlItemCost = 72
)

var xmlLimit = api.BodyLimit{
	MaxSize: maxXMLSize, MemoryFactor: access.DocumentMemoryFactor,
	ErrTooLarge: messageTooLong.errorf("the XML body exceeds the limit of %d bytes", maxXMLSize),
}

// decodeXML reads and verifies the whole body, then decodes it into document.
func (c *call) decodeXML(openBody func(io.Reader) (*payload, error), document any) error {
	body, err := openBody(api.WrapBufferedBody(c.writer, c.request))
	if err != nil {
		return err
	}
	data, err := api.ReadBody(c.ctx, body, body.size, xmlLimit)
	if err != nil {
		return err
	}
	if !body.fingerprint.IsZero() && body.fingerprint != sha256.Sum256(data) {
		return contentHashMismatch.errorf("the XML body does not have the declared SHA-256 %s", body.fingerprint)
	}
	memory, itemCount := admission.NewReservation(c.ctx), bytes.Count(data, []byte("<"))+bytes.Count(data, []byte("="))
	if err := memory.GrowDecoded(c.ctx, xmlItemCost*int64(itemCount), int64(len(data))); err != nil {
		return err
	}
	if err := xml.Unmarshal(data, document); err != nil {
		return malformedXML.errorf("decode the XML body: %.200v", err)
	}
	return nil
}

// resultDocument encodes content under a root element in the S3 namespace.
type resultDocument struct {
	rootName string
	content  any
}

func (d resultDocument) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(d.content, xml.StartElement{Name: xml.Name{Space: xmlNamespace, Local: d.rootName}})
}

// writeResult responds with status 200. It returns nil, for use in an operation's return statement.
func (c *call) writeResult(rootName string, content any) error {
	c.startXML(http.StatusOK)
	c.encodeXML(resultDocument{rootName, content})
	return nil
}

func (c *call) startXML(status int) {
	c.writer.Header().Set("Content-Type", "application/xml")
	c.writer.WriteHeader(status)
	_, _ = io.WriteString(c.writer, xml.Header) // encodeXML reports a failed connection.
}

func (c *call) encodeXML(document any) {
	if err := xml.NewEncoder(c.writer).Encode(document); err != nil {
		api.RecordError(c.writer, err)
	}
}

// xmlText is a key or a prefix. encoding/xml would replace the characters that XML 1.0 forbids with
// U+FFFD, and so name a different key. S3 writes character references, and so does xmlText.
type xmlText string

func (t xmlText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	var escaped strings.Builder
	escaped.Grow(len(t))
	for _, character := range t {
		if character < ' ' || strings.ContainsRune("<>&\ufffe\uffff", character) {
			fmt.Fprintf(&escaped, "&#x%X;", character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return encoder.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{escaped.String()}, start)
}

// isXMLCompatible reports whether XML 1.0 can represent text, which is UTF-8.
func isXMLCompatible(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool {
		isControl := character < ' ' && !strings.ContainsRune("\t\n\r", character)
		return isControl || character == '\ufffe' || character == '\uffff'
	})
}

// echoName returns the bucket or the key of the request for a response that has no encoding-type. It is empty if
// XML 1.0 cannot represent it, because the client could not parse the rest of that response.
func echoName(name string) xmlText {
	if !isXMLCompatible(name) {
		return ""
	}
	return xmlText(name)
}

// requestKey is a key in an XML request. A parser converts an unescaped carriage return to a line feed, and so would
// name a different key. s3cmd sends those, so requestKey keeps them.
type requestKey string

func (k *requestKey) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var element struct {
		Text   string `xml:",chardata"`
		Source string `xml:",innerxml"`
	}
	if err := decoder.DecodeElement(&element, &start); err != nil || !strings.Contains(element.Source, "\r") {
		*k = requestKey(element.Text)
		return err
	}
	// An XML writer on Windows may have converted a line feed to CRLF. In CDATA, a reference would be literal text.
	if strings.Contains(element.Source, "\r\n") || strings.Contains(element.Source, "<") ||
		len(element.Text) > core.MaxPathLength {
		return fmt.Errorf("write each carriage return as &#13; in the key %.80q", element.Source)
	}
	escaped := "<Key>" + strings.ReplaceAll(element.Source, "\r", "&#13;") + "</Key>"
	return xml.Unmarshal([]byte(escaped), (*string)(k))
}

// namedElement is an element whose name varies, such as <ChecksumCRC32>.
type namedElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

func newElement(name, value string) namedElement {
	return namedElement{XMLName: xml.Name{Local: name}, Value: value}
}

func newChecksumElement(algorithm *checksumAlgorithm, value string) namedElement {
	return newElement("Checksum"+algorithm.name, value)
}

func listChecksums(attributes core.Attributes) (elements []namedElement) {
	for _, algorithm := range checksumAlgorithms {
		if value, ok := attributes.Metadata[algorithm.metadataKey]; ok {
			elements = append(elements, newChecksumElement(algorithm, value))
		}
	}
	return elements
}

func formatTime(timestamp core.Timestamp) string {
	return timestamp.Time().Format("2006-01-02T15:04:05.000Z")
}
