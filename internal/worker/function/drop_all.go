package function

// DropAll drops every module, and ends the processes that wait for a call.
func (l *Loader) DropAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropIf(func(*cacheSlot) bool { return true })
}
