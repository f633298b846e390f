package function

// SetMemory changes Memory, if that was set. It must not run beside Bytes, Claimed, Overhead or MakeWay, of which the last then drops what no longer fits.
func (l *Loader) SetMemory(memory int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Memory == 0 {
		return
	}
	l.Memory = memory
	if l.pool != nil {
		l.pool.SetMemory(memory)
	}
}
