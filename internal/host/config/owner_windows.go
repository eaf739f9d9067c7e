package config

// CheckOwner returns nil, because a new file on Windows inherits the access rights of its directory.
func CheckOwner(...string) error { return nil }
