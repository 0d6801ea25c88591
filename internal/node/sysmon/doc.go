// Package sysmon slows the Go runtime's monitor thread while the process does not need it.
//
// That thread sleeps for 10 ms at a time while a processor is in use and none has to be taken from a system call.
// But it stops whenever all processors are idle, and the next system call restarts it with sleeps of 20 us. A voter
// is idle for a moment hundreds of times per second, so the thread wakes about 4,000 times per second to do nothing.
// A goroutine that sleeps without releasing its processor prevents those restarts. See journal/voter-cpu-account.md.
//
// The package imports only the standard library and golang.org/x/sys.
package sysmon
