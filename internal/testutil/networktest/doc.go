// Package networktest runs the treecast command as real processes on Linux, injects faults, records what
// clients submit and read, and checks that record against the promises. See docs/fault-testing.md.
package networktest
