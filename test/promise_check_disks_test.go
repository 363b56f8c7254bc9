//go:build linux && byzantine && promises

package test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH stops a file system without writing its cache or journal.
	ext4ShutdownRequest, ext4NoLogFlush = 0x8004587d, 2
	loopDeviceMajor                     = 7
	volumeName, volumeImageName         = "nodes", "volume.img"
)

// createVolume moves the directory of every node to a new ext4 file system, for cutPower.
func (s *scenario) createVolume() {
	s.runTool("", "mkfs.ext4", "-q", "-d", s.getPath(volumeName), s.getPath(volumeImageName), "16G")
	s.mountVolume()
	s.Cleanup(func() { _ = unix.Unmount(s.getPath(volumeName), unix.MNT_DETACH) })
	s.redirectLogs(s.listNodes()...)
}

// redirectLogs keeps the logs of names outside the volume.
func (s *scenario) redirectLogs(names ...string) {
	for _, name := range names {
		require.NoError(s.T, os.Symlink(s.getPath(name+".log"), s.getLogPath(name)))
	}
	s.syncVolume()
}

func (s *scenario) syncVolume() { s.runTool("", "sync", "--file-system", s.getPath(volumeName)) }

// The long commit interval leaves it to the nodes to sync directories.
func (s *scenario) mountVolume() {
	s.runTool("", "mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", s.getPath(volumeImageName), s.getPath(volumeName))
}

func (s *scenario) sumVolumeBytes() (byteCount int64) {
	require.NoError(s.T, filepath.Walk(s.getPath(volumeName), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return err
	}))
	return byteCount
}

// cutPower kills all nodes and discards their unsynced writes. It returns by how much the files shrank.
func (s *scenario) cutPower() (lostByteCount int64) {
	s.killNodes(slices.Collect(maps.Keys(s.running))...)
	byteCount := s.sumVolumeBytes()
	descriptor, err := unix.Open(s.getPath(volumeName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(s.T, err)
	var volume, parent unix.Stat_t
	require.NoError(s.T, errors.Join(unix.Fstat(descriptor, &volume), unix.Stat(s.directory, &parent)))
	if volume.Dev == parent.Dev || unix.Major(volume.Dev) != loopDeviceMajor {
		s.Fatalf("%s is on device %#x, expected the scenario's own loop device", s.getPath(volumeName), volume.Dev)
	}
	require.NoError(s.T, errors.Join(unix.IoctlSetPointerInt(descriptor, ext4ShutdownRequest, ext4NoLogFlush), unix.Close(descriptor)))
	// A child of another scenario holds a copy of descriptor between its fork and its exec.
	s.waitUntil("the volume is unmounted", func() bool { return unix.Unmount(s.getPath(volumeName), 0) == nil })
	// The mount namespace of another scenario's `ip -netns` may still hold the stopped file system, which mount would
	// then reuse.
	s.waitUntil("the loop device is detached", func() bool {
		devices, err := exec.Command("losetup", "--associated", s.getPath(volumeImageName)).Output()
		require.NoError(s.T, err)
		return len(devices) == 0
	})
	s.mountVolume()
	return byteCount - s.sumVolumeBytes()
}

// mountSmallDisks gives each of names a data directory that fillDisk can fill.
func (s *scenario) mountSmallDisks(names ...string) {
	for _, name := range names {
		path := s.getDataPath(name)
		require.NoError(s.T, os.MkdirAll(path, 0o700))
		require.NoError(s.T, unix.Mount("tmpfs", path, "tmpfs", 0, "size=512m,mode=0700"))
		s.Cleanup(func() { _ = unix.Unmount(path, unix.MNT_DETACH) })
	}
}

// fillDisk requires that the node with name exits on a full disk, and then frees the space. A node can run for
// long on its preallocated logs, so it is also restarted every few seconds.
func (s *scenario) fillDisk(name string) {
	var disk unix.Statfs_t
	if require.NoError(s.T, unix.Statfs(s.getDataPath(name), &disk)); disk.Blocks*uint64(disk.Bsize) > 1<<30 {
		s.Fatalf("%s has a disk of %d blocks, expected one of mountSmallDisks", name, disk.Blocks)
	}
	filler, err := os.Create(filepath.Join(s.getDataPath(name), "filler"))
	require.NoError(s.T, err)
	node, startTime, block := s.running[name], time.Now(), make([]byte, 1<<20)
	delete(s.running, name)
	s.waitUntil(name+" exits on a full disk", func() bool {
		for err := error(nil); err == nil; {
			_, err = filler.Write(block)
		}
		if !node.hasExited() && time.Since(startTime) > 2*time.Second {
			node.kill()
			s.startNodes(name)
			node, startTime = s.running[name], time.Now()
			delete(s.running, name)
		}
		return node.hasExited()
	})
	s.requireFailure(node, name, "no space left on device")
	require.NoError(s.T, errors.Join(filler.Close(), os.Remove(filler.Name())))
}

// listDataEntries returns the names in the data directory of the node with name.
func (s *scenario) listDataEntries(name string) []string {
	entries, err := fs.Glob(os.DirFS(s.getDataPath(name)), "*")
	require.NoError(s.T, err)
	return entries
}

func (s *scenario) deleteData(name string, entries ...string) {
	for _, entry := range entries {
		require.NoError(s.T, os.RemoveAll(filepath.Join(s.getDataPath(name), entry)))
	}
}

func (s *scenario) emptyDisk(name string) { s.deleteData(name, s.listDataEntries(name)...) }

func (s *scenario) backUpDisk(name string) {
	require.NoError(s.T, os.CopyFS(s.getPath("backups", name), os.DirFS(s.getDataPath(name))))
}

// damageDisk deletes one store, or restores one store or the whole disk from the copy of backUpDisk.
func (s *scenario) damageDisk(name string) {
	stores := slices.DeleteFunc(s.listDataEntries(name), func(entry string) bool {
		formats, _ := filepath.Glob(s.getPath("backups", name, entry, "format-*"))
		return len(formats) == 0
	})
	store, kind := stores[s.random.IntN(len(stores))], s.random.IntN(5)
	if kind == 0 {
		store = "."
	}
	isRestored := kind < 3
	s.Logf("%s loses data/%s, isRestored=%t", name, store, isRestored)
	require.NoError(s.T, os.RemoveAll(filepath.Join(s.getDataPath(name), store)))
	if isRestored {
		require.NoError(s.T, os.CopyFS(filepath.Join(s.getDataPath(name), store), os.DirFS(s.getPath("backups", name, store))))
	}
}

// restartNodes kills names, calls change for each, starts them and waits for their /readyz.
func (s *scenario) restartNodes(change func(name string), names ...string) {
	s.Helper()
	s.killNodes(names...)
	for _, name := range names {
		change(name)
	}
	s.startNodes(names...)
	s.waitForReadiness("", names...)
}

// restartInTurn restarts one node of each of roles at a time, as docs/operations.md allows.
func (s *scenario) restartInTurn(change func(name string), roles ...string) {
	s.Helper()
	for index := 0; ; index++ {
		var names []string
		for _, role := range roles {
			if members := s.listNodes(role); index < len(members) {
				names = append(names, members[index])
			}
		}
		if len(names) == 0 {
			return
		}
		s.restartNodes(change, names...)
	}
}
