package fsm

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// SettingTable holds a shard's setting under the shard's first key. A setting is one value of the
// state machine that applies to all keys. Both halves of a split inherit it, and a merge keeps that
// of the left shard, unless Machine.MergeSetting changes it. A caller that changes the shards from left to
// right therefore reaches every key.
const SettingTable Table = 63

// settingCache spares each command a read of the setting. It belongs to the replica's goroutine.
type settingCache struct {
	isLoaded bool
	value    msgp.Raw
}

// GetSetting decodes the shard's setting into value, if it has one.
func (r *Reader) GetSetting(value codec.Message) {
	cache := cmp.Or(r.setting, &settingCache{})
	if !cache.isLoaded {
		r.Get(Row{Table: SettingTable, Key: r.descriptor.Start}, &cache.value)
		cache.isLoaded = true
	}
	if len(cache.value) > 0 {
		r.Decode(cache.value, value)
	}
}

// SetSetting replaces the shard's setting.
func (t *Transaction) SetSetting(value codec.Message) {
	t.Set(Row{Table: SettingTable, Key: t.descriptor.Start}, value)
	if t.setting != nil {
		*t.setting = settingCache{}
	}
}

// copySetting gives the shard's setting to the shard that will begin at start.
func (t *Transaction) copySetting(start shard.Key) {
	var value msgp.Raw
	if t.GetSetting(&value); len(value) > 0 {
		t.Set(Row{Table: SettingTable, Key: start}, &value)
	}
}

// absorbSetting removes the setting of the absorbed shard that began at start.
func (t *Transaction) absorbSetting(machine *Machine, start shard.Key) {
	var value msgp.Raw
	row := Row{Table: SettingTable, Key: start}
	if t.Get(row, &value) && machine.MergeSetting != nil {
		machine.MergeSetting(t, value)
	}
	t.Delete(row)
}
