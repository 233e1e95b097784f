package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
)

// The encoding of a node. A number is an unsigned varint of minimal length, and a flag is the number 0 or 1.
//
//	node   = magic, level, has times: flag, [times: 32 bytes], count, count entries at level 0 or else count children
//	entry  = path, type, (file: mode, size, [fingerprint: 32 bytes, unless size is 0] | directory: mode | symlink: text)
//	child  = first path, last path, ends with directory: flag, fingerprint: 32 bytes, node size, entry count,
//	         file count, total size
//	path   = the length of the longest prefix that it shares with the node's previous path, the rest: text
//	text   = length, bytes

// magic ends with the version of the format.
const magic = "dvt\x01"

// seal validates n, which has its level, its times and its entries or children, and sets its other fields.
func (n *Node) seal() error {
	if err := n.summarize(); err != nil {
		return err
	}
	n.Data = n.encode()
	n.Fingerprint, n.NodeSize = sha256.Sum256(n.Data), int64(len(n.Data))
	return nil
}

func (n *Node) encode() []byte {
	const typicalItemSize = 64
	count := len(n.Entries) + len(n.Children)
	e := encoder{data: append(make([]byte, 0, (count+1)*typicalItemSize), magic...)}
	e.writeNumber(int64(n.Level))
	if e.writeFlag(n.HasTimes); n.HasTimes {
		e.writeFingerprint(n.Times)
	}
	e.writeNumber(int64(count))
	for index := range n.Entries {
		e.writeEntry(&n.Entries[index])
	}
	for index := range n.Children {
		e.writeChild(&n.Children[index])
	}
	return e.data
}

type encoder struct {
	data         []byte
	previousPath string
}

func (e *encoder) writeEntry(entry *Entry) {
	e.writePath(entry.Path)
	e.writeNumber(int64(entry.Type))
	if entry.Type == Symlink {
		e.writeText(entry.Target)
		return
	}
	e.writeNumber(int64(entry.Mode))
	if entry.Type == File {
		if e.writeNumber(entry.Size); entry.Size != 0 {
			e.writeFingerprint(entry.Fingerprint)
		}
	}
}

func (e *encoder) writeChild(child *Summary) {
	e.writePath(child.FirstPath)
	e.writePath(child.LastPath)
	e.writeFlag(child.EndsWithDirectory)
	e.writeFingerprint(child.Fingerprint)
	e.writeNumber(child.NodeSize)
	e.writeNumber(child.EntryCount)
	e.writeNumber(child.FileCount)
	e.writeNumber(child.TotalSize)
}

func (e *encoder) writePath(path string) {
	sharedLength := measureCommonPrefix(e.previousPath, path)
	e.writeNumber(int64(sharedLength))
	e.writeText(path[sharedLength:])
	e.previousPath = path
}

func (e *encoder) writeText(text string) {
	e.writeNumber(int64(len(text)))
	e.data = append(e.data, text...)
}

func (e *encoder) writeFlag(flag bool) {
	if flag {
		e.writeNumber(1)
	} else {
		e.writeNumber(0)
	}
}

func (e *encoder) writeNumber(number int64) { e.data = binary.AppendUvarint(e.data, uint64(number)) }

func (e *encoder) writeFingerprint(fingerprint Fingerprint) {
	e.data = append(e.data, fingerprint[:]...)
}

// Decode returns ErrInvalid or ErrTooLarge unless data is the encoding of a node that is valid by itself. Its time and
// memory are bounded by MaxNodeSize. The result does not refer to data.
func Decode(data []byte) (*Node, error) {
	if len(data) > MaxNodeSize {
		return nil, fmt.Errorf("%w: node has %d bytes, over %d", ErrTooLarge, len(data), MaxNodeSize)
	}
	body, hasMagic := bytes.CutPrefix(data, []byte(magic))
	if !hasMagic {
		return nil, fmt.Errorf("%w: node begins with %.4q instead of %q", ErrInvalid, data, magic)
	}
	d := decoder{data: body}
	node := d.readNode()
	if d.err != nil {
		return nil, d.err
	}
	if err := node.seal(); err != nil {
		return nil, err
	}
	if !bytes.Equal(node.Data, data) {
		return nil, fmt.Errorf("%w: the encoding of the node that begins at %q is not canonical", ErrInvalid, node.FirstPath)
	}
	return node, nil
}

// decoder returns zero values after its first error.
type decoder struct {
	data         []byte
	previousPath string
	err          error
}

func (d *decoder) readNode() *Node {
	node := &Node{Summary: Summary{Level: int(d.readNumber("level", MaxDepth-1))}}
	if node.HasTimes = d.readFlag(); node.HasTimes {
		node.Times = d.readFingerprint()
	}
	switch count := d.readNumber("fanout", MaxFanout); {
	case count == 0:
		d.fail(fmt.Errorf("%w: node is empty", ErrInvalid))
	case node.Level == 0:
		node.Entries = make([]Entry, count)
		for index := range node.Entries {
			node.Entries[index] = d.readEntry()
		}
	default:
		node.Children = make([]Summary, count)
		for index := range node.Children {
			node.Children[index] = d.readChild(node.Level - 1)
		}
	}
	return node
}

func (d *decoder) readEntry() Entry {
	entry := Entry{Path: d.readPath(), Type: Type(d.readNumber("type", math.MaxUint8))}
	if entry.Type == Symlink {
		entry.Target = string(d.readBytes(d.readNumber("target length", MaxTargetLength)))
		return entry
	}
	entry.Mode = fs.FileMode(d.readNumber("mode", math.MaxUint32))
	if entry.Type == File {
		entry.Fingerprint = emptyFingerprint
		if entry.Size = d.readNumber("file size", MaxFileSize); entry.Size != 0 {
			entry.Fingerprint = d.readFingerprint()
		}
	}
	return entry
}

func (d *decoder) readChild(level int) Summary {
	return Summary{
		Level: level, FirstPath: d.readPath(), LastPath: d.readPath(), EndsWithDirectory: d.readFlag(),
		Fingerprint: d.readFingerprint(), NodeSize: d.readNumber("node size", MaxNodeSize),
		EntryCount: d.readNumber("entry count", MaxEntryCount), FileCount: d.readNumber("file count", MaxEntryCount),
		TotalSize: d.readNumber("total size", MaxTotalSize),
	}
}

func (d *decoder) readPath() string {
	sharedLength := d.readNumber("path length", MaxPathLength)
	if sharedLength > int64(len(d.previousPath)) {
		d.fail(fmt.Errorf("%w: a path shares %d bytes with %q", ErrInvalid, sharedLength, d.previousPath))
		return ""
	}
	suffix := d.readBytes(d.readNumber("path length", MaxPathLength))
	d.previousPath = d.previousPath[:sharedLength] + string(suffix)
	return d.previousPath
}

// readFlag leaves a number above 1 to the comparison with the canonical encoding.
func (d *decoder) readFlag() bool { return d.readNumber("flag", math.MaxInt64) != 0 }

func (d *decoder) readNumber(name string, limit int64) int64 {
	number, length := binary.Uvarint(d.data)
	switch {
	case length <= 0:
		d.fail(fmt.Errorf("%w: node has no valid number for its %s", ErrInvalid, name))
		return 0
	case number > uint64(limit):
		d.fail(fmt.Errorf("%w: %s %d is over %d", ErrTooLarge, name, number, limit))
		return 0
	}
	d.data = d.data[length:]
	return int64(number)
}

func (d *decoder) readFingerprint() (fingerprint Fingerprint) {
	copy(fingerprint[:], d.readBytes(sha256.Size))
	return fingerprint
}

func (d *decoder) readBytes(length int64) []byte {
	if length > int64(len(d.data)) {
		d.fail(fmt.Errorf("%w: node ends %d bytes into a field of %d", ErrInvalid, len(d.data), length))
		return nil
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.data, d.err = nil, err
	}
}
