// Package histories has only tests. Each simulates a sequence of events that breaks a simpler design of the chain.
package histories
