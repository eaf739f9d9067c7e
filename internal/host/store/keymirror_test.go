package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestMirrorReplacesALostKeyFile(t *testing.T) {
	for name, loseFile := range map[string]func(*memoryFileSystem, string){
		"deleted": func(files *memoryFileSystem, path string) { requireNoError(t, files.remove(path)) },
		"zeroed": func(files *memoryFileSystem, path string) {
			files.modifyFile(path, func(data []byte) []byte { return make([]byte, len(data)) })
		},
		"unopenable": func(files *memoryFileSystem, path string) { failPath(files, operationOpen, path) },
		"unreadable": func(files *memoryFileSystem, path string) { failPath(files, operationReadAt, path) },
	} {
		runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
			messages, _ := disk.appendAndRemoveMessages(3 * keysPerBlock)
			// The second loss needs the mirror of the file that replaced the first.
			for range 2 {
				requireNoError(t, disk.Close())
				loseFile(disk.files, disk.files.findPaths(keyFileSuffix)[0])
				disk.Store = openStore(t, testDirectory, disk.options)
				advanceTime(time.Minute)
				requireKeys(t, disk.Log(), messages)
				_, err := disk.log.searchKeyFiles(getKey(disk.Log(), newMessage(1<<20, 1, 10)))
				requireNoError(t, err)
				requireEqual(t, name+": mirrors", len(disk.files.findPaths(keyMirrorSuffix)), 1)
			}
		})
	}
}

func failPath(files *memoryFileSystem, failed operation, failedPath string) {
	files.setFault(func(called operation, path string) error {
		if called == failed && path == failedPath {
			return syscall.EIO
		}
		return nil
	})
}

func TestDamagedMirrorIsReplacedAtAStart(t *testing.T) {
	for name, damageMirror := range map[string]func(*memoryFileSystem, string){
		"flipped bit": func(files *memoryFileSystem, path string) {
			files.modifyFile(path, func(data []byte) []byte {
				data[getBlockOffset(1)] ^= 1
				return data
			})
		},
		"bad sector": func(files *memoryFileSystem, path string) {
			isRemoved := false
			files.setFault(func(called operation, calledPath string) error {
				if isRemoved = isRemoved || called == operationRemove && calledPath == path; !isRemoved && called == operationReadAt && calledPath == path {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
				messages, _ := disk.appendAndRemoveMessages(3 * keysPerBlock)
				requireNoError(t, disk.Close())
				damageMirror(disk.files, disk.files.findPaths(keyMirrorSuffix)[0])
				disk.Store = openStore(t, testDirectory, disk.options)
				advanceTime(time.Minute)
				requireNoError(t, disk.Close())
				requireNoError(t, disk.files.remove(disk.files.findPaths(keyFileSuffix)[0]))
				disk.Store = openStore(t, testDirectory, disk.options)
				advanceTime(time.Minute)
				requireKeys(t, disk.Log(), messages)
			})
		})
	}
}

func TestRemovedMessageStaysKnownWithoutAnyCopyOfItsKey(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		messages, path := disk.appendAndRemoveMessages(10)
		requireNoError(t, disk.Close())
		requireNoError(t, errors.Join(disk.files.remove(path), disk.files.remove(path+keyMirrorSuffix)))
		disk.Store = openStore(t, testDirectory, disk.options)
		advanceTime(time.Minute)
		var violation error
		if found, err := disk.log.searchKeyFiles(getKey(disk.Log(), messages[0])); err == nil && !found.isLogged {
			violation = errors.New("a delivered message counts as new")
		}
		knownbug.ExpectFailure(t, "destroyed-keys-duplicate-tips", violation)
	})
}
