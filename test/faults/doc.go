// Package faults runs schedules of faults on real processes, with one test per promise. See docs/fault-testing.md.
package faults
