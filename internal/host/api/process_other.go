//go:build !linux

package api

func appendProcessMetrics(buffer []byte) []byte { return buffer }
