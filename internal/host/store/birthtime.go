package store

// ReadBirthTime returns when the file at path was created, in Unix nanoseconds, or 0 if that is unknown.
func ReadBirthTime(path string) int64 { return readBirthTime(path) }
