package tree

import (
	"archive/tar"
	"io/fs"
	"strings"
	"time"
)

// GetRelativePath returns the path of a member within the part of the tree at part, which must be that member or an
// ancestor. It is empty for part itself.
func GetRelativePath(path, part string) string { return strings.TrimPrefix(path[len(part):], "/") }

// BuildTarHeader describes e in a tar stream of the part at part, as "tar -C PART ." does. A part that is not a
// directory keeps its name. A zero modified becomes the start of 1970.
func (e *Entry) BuildTarHeader(part string, modified time.Time) *tar.Header {
	if e.Path == part && e.Type != Directory {
		part = getParent(part)
	}
	header := &tar.Header{
		Typeflag: tar.TypeReg, Name: "./" + GetRelativePath(e.Path, part), Mode: int64(e.Mode), Size: e.Size,
		Linkname: e.Target, ModTime: modified, Format: tar.FormatPAX,
	}
	switch e.Type {
	case Directory:
		header.Typeflag, header.Name = tar.TypeDir, strings.TrimSuffix(header.Name, "/")+"/"
	case Symlink:
		header.Typeflag, header.Mode = tar.TypeSymlink, int64(fs.ModePerm)
	}
	return header
}

// String returns "file", "directory" or "symlink".
func (t Type) String() string {
	return map[Type]string{File: "file", Directory: "directory", Symlink: "symlink"}[t]
}
