// Package direct reads and writes sockets without telling Go's scheduler.
//
// A call that cannot block need not be announced. Announcing one in a process that was idle wakes the scheduler's
// monitor thread, which then looks in every 20 µs for a call that has blocked. That costs more than the call.
package direct
