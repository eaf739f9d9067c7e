package diskio

// minUncachedSize is about where copying costs more than a further wait for the disk.
const minUncachedSize = 128 << 10

// WriteUncached is WriteAt, and needs a sync too. Its whole pages bypass the page cache if the system can, data is large, and
// its address equals offset modulo PageSize. It repeats a failed direct write through the cache, so its errors are
// those of WriteAt on every file system. It must not run concurrently with a method of opened.
func WriteUncached(opened File, data []byte, offset int64) error {
	if len(data) >= minUncachedSize {
		start, end := int(-offset&(PageSize-1)), len(data)-int((offset+int64(len(data)))%PageSize)
		if _, err := opened.WriteAt(data[:start], offset); err != nil {
			return err
		}
		if writeDirectly(opened, data[start:end], offset+int64(start)) == nil {
			start = end
		}
		data, offset = data[start:], offset+int64(start)
	}
	_, err := opened.WriteAt(data, offset)
	return err
}
