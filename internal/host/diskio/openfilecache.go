package diskio

import "io/fs"

// OpenFileCache is a FileSystem for one reader, which keeps the two latest files open: a segment and its index.
type OpenFileCache struct {
	FileSystem
	latest [2]*cachedFile
}

type cachedFile struct {
	File
	path string
}

func (*cachedFile) Close() error { return nil }

// OpenFile implements FileSystem.
func (cache *OpenFileCache) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	for _, cached := range cache.latest {
		if cached != nil && cached.path == path {
			return cached, nil
		}
	}
	opened, err := cache.FileSystem.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	cache.pushFile(&cachedFile{opened, path})
	return cache.latest[0], nil
}

func (cache *OpenFileCache) pushFile(added *cachedFile) {
	if evicted := cache.latest[1]; evicted != nil {
		CloseQuietly(evicted.File)
	}
	cache.latest = [2]*cachedFile{added, cache.latest[0]}
}

// CloseFiles empties the cache.
func (cache *OpenFileCache) CloseFiles() {
	for range cache.latest {
		cache.pushFile(nil)
	}
}
