package store

import "io/fs"

// openFileCache is a fileSystem for one reader, which keeps the two latest files open: a segment and its index.
type openFileCache struct {
	fileSystem
	latest [2]*cachedFile
}

type cachedFile struct {
	file
	path string
}

func (*cachedFile) Close() error { return nil }

func (cache *openFileCache) openFile(path string, flag int, mode fs.FileMode) (file, error) {
	for _, cached := range cache.latest {
		if cached != nil && cached.path == path {
			return cached, nil
		}
	}
	opened, err := cache.fileSystem.openFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	cache.pushFile(&cachedFile{opened, path})
	return cache.latest[0], nil
}

func (cache *openFileCache) pushFile(added *cachedFile) {
	if evicted := cache.latest[1]; evicted != nil {
		closeQuietly(evicted.file)
	}
	cache.latest = [2]*cachedFile{added, cache.latest[0]}
}

func (cache *openFileCache) closeFiles() {
	for range cache.latest {
		cache.pushFile(nil)
	}
}
