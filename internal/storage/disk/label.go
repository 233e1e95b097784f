package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
)

const (
	labelFile = "DISK"
	// temporaryLabelFile is also the file that probeWrite writes.
	temporaryLabelFile = "DISK.tmp"
	labelFormat        = "dedupvol disk format %d\ndisk %016x\nnode %016x\ncluster %016x\n"
	// labelVersion 3 added extents. An attached disk of version 2 gets a new label.
	labelVersion, minLabelVersion = 3, 2

	maxTextFileSize = 1 << 20
)

// label identifies a disk and its owner. Its zero value stands for the absence of labelFile.
type label struct {
	version int
	disk    ID
	node    core.NodeID
	cluster core.ClusterID
}

// fileIdentity tells a file from its copies.
type fileIdentity struct {
	device vfs.DeviceID
	inode  uint64
}

func (l label) encode() string {
	return fmt.Sprintf(labelFormat, l.version, uint64(l.disk), uint64(l.node), uint64(l.cluster))
}

// The methods in this file access the file system directly, so they must run within a request.

func (d *Disk) readLabel() (found label, err error) {
	text, err := readTextFile(d.fs, d.getLabelPath())
	if errors.Is(err, fs.ErrNotExist) {
		return label{}, nil
	}
	if err != nil {
		return label{}, err
	}
	_, err = fmt.Sscanf(text, labelFormat, &found.version, &found.disk, &found.node, &found.cluster)
	isSupported := found.version >= minLabelVersion && found.version <= labelVersion
	if err != nil || !isSupported || found.disk == 0 || found.encode() != text {
		return label{}, newOfflineError(Refused, "its file %s is damaged or has an unknown format: %.40q",
			labelFile, text)
	}
	return found, nil
}

func readTextFile(files vfs.FS, path string) (string, error) {
	file, err := files.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxTextFileSize))
	return string(text), err
}

// checkLabel fails unless the directory still holds this disk. A copy has the same label but may be older, and only
// its attachment compares its files with the catalog.
func (d *Disk) checkLabel() error {
	found, err := d.readLabel()
	if err != nil {
		return err
	}
	if found != d.label {
		return newOfflineError(Missing, "%s no longer holds disk %s", d.directory, d.ID())
	}
	identity, err := d.identifyLabel()
	if err == nil && identity != d.labelIdentity {
		return newOfflineError(Missing, "disk %s was replaced in %s", d.ID(), d.directory)
	}
	return err
}

func (d *Disk) getLabelPath() string { return d.fs.PathJoin(d.directory, labelFile) }

// identifyLabel returns the zero value for an absent label.
func (d *Disk) identifyLabel() (fileIdentity, error) {
	info, err := d.fs.Stat(d.getLabelPath())
	if errors.Is(err, fs.ErrNotExist) {
		return fileIdentity{}, nil
	}
	if err != nil {
		return fileIdentity{}, err
	}
	return identifyFile(info), nil
}

// probeWrite fails unless the disk is mounted and completes a write. Reads prove nothing, because the
// page cache can answer them. A full disk passes.
func (d *Disk) probeWrite() error {
	err := d.checkLabel()
	if err == nil {
		err = d.writeTemporaryLabel()
	}
	if err == nil {
		err = d.fs.RemoveAll(d.fs.PathJoin(d.directory, temporaryLabelFile))
	}
	if isResourceShortage(err) {
		return nil
	}
	return err
}

func (d *Disk) writeTemporaryLabel() error {
	file, err := d.fs.Create(d.fs.PathJoin(d.directory, temporaryLabelFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(d.label.encode()))
	return errors.Join(err, file.Sync(), file.Close())
}

// replaceLabel atomically writes d.label. The caller syncs the directory.
func (d *Disk) replaceLabel() error {
	// The directory may hold another disk by the time that an abandoned request continues.
	if err := errors.Join(d.writeTemporaryLabel(), d.Err()); err != nil {
		return err
	}
	return d.fs.Rename(d.fs.PathJoin(d.directory, temporaryLabelFile), d.getLabelPath())
}

// claimDirectory locks the directory, and durably changes its label from previous to d.label. The lock
// lasts until the result is closed.
func (d *Disk) claimDirectory(previous label) (vfs.File, error) {
	if err := durable.CreateDirectory(d.fs, d.directory); err != nil {
		return nil, err
	}
	directory, err := d.fs.OpenDir(d.directory)
	if err != nil {
		return nil, err
	}
	if err := d.lockAndLabel(directory, previous); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func (d *Disk) lockAndLabel(directory vfs.File, previous label) error {
	if err := lockFile(directory); err != nil {
		return newOfflineError(Refused, "another process or another --disk has locked it: %v", err)
	}
	// The open directory keeps its file system mounted, but that may have changed since the inspection.
	info, err := directory.Stat()
	if err != nil {
		return err
	}
	if info.DeviceID() != d.device {
		return newOfflineError(Missing, "%s was just mounted or unmounted", d.directory)
	}
	switch current, err := d.readLabel(); {
	case err != nil:
		return err
	case current != previous:
		return newOfflineError(Refused, "its file %s has just changed", labelFile)
	case current != d.label:
		if err := d.replaceLabel(); err != nil {
			return err
		}
	}
	// An unchanged label needs this sync too, because its writer may have been killed before it.
	return directory.Sync()
}
