package shard

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// settingTable holds a shard's setting under the shard's first key. A setting is one value of the
// state machine that applies to all keys. Both halves of a split inherit it, and a merge keeps that
// of the left shard, unless Machine.MergeSetting changes it. A caller that changes the shards from left to
// right therefore reaches every key.
const settingTable Table = 63

// GetSetting decodes the shard's setting into value, if it has one.
func (r *Reader) GetSetting(value codec.Message) {
	r.Get(Row{Table: settingTable, Key: r.descriptor.Start}, value)
}

// SetSetting replaces the shard's setting.
func (t *Transaction) SetSetting(value codec.Message) {
	t.Set(Row{Table: settingTable, Key: t.descriptor.Start}, value)
}

// copySetting gives the shard's setting to the shard that will begin at start.
func (t *Transaction) copySetting(start Key) {
	var value msgp.Raw
	if t.GetSetting(&value); len(value) > 0 {
		t.Set(Row{Table: settingTable, Key: start}, &value)
	}
}

// absorbSetting removes the setting of the absorbed shard that began at start.
func (t *Transaction) absorbSetting(machine *Machine, start Key) {
	var value msgp.Raw
	row := Row{Table: settingTable, Key: start}
	if t.Get(row, &value) && machine.MergeSetting != nil {
		machine.MergeSetting(t, value)
	}
	t.Delete(row)
}
