package localtree

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// omitExisting returns the members that directory does not have already with the same content, mode and, if the tree has
// them, time. Scan follows no symbolic link, so all parents of an omitted member are directories that the merge keeps.
func (e *extraction) omitExisting(ctx context.Context, members []client.TreeMember, directory string) []client.TreeMember {
	if names, _ := listNames(e.staging.outer); e.staging.absentName != "" || len(names) == 1 {
		return members
	}
	byPath := make(map[string]*client.TreeMember, len(members))
	for index := range members {
		byPath[tree.GetRelativePath(members[index].Path, e.part)] = &members[index]
	}
	existing, err := Scan(ctx, directory, &ScanOptions{
		KeepsTimes: e.times != nil, Cache: e.Cache,
		IsExcluded: func(path string, isDirectory bool) bool {
			return byPath[path] == nil || isDirectory != (byPath[path].Type == client.TypeDirectory)
		},
	})
	if err != nil { // An entry that cannot be read may still be replaced.
		return members
	}
	defer existing.Close()
	e.hashed = existing.hashed
	isOmitted := make(map[int64]bool, len(existing.Entries))
	for index, entry := range existing.Entries {
		member := byPath[entry.Path]
		entry.Path = member.Path
		if index == 0 || entry != member.Entry {
			continue
		}
		if member.Type == client.TypeDirectory { // The commit sets its time.
			e.directories[e.getName(member)].isExisting, isOmitted[member.Index] = true, true
		} else if isOmitted[member.Index] = e.times == nil || e.times[member.Index].Equal(existing.Times[index]); isOmitted[member.Index] &&
			member.Type == client.TypeFile && e.OnFile != nil {
			e.OnFile(member.Size)
		}
	}
	return slices.DeleteFunc(slices.Clone(members), func(member client.TreeMember) bool { return isOmitted[member.Index] })
}
