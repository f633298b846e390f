package agent

// A Backlog counts the tasks that wait for the network, which tells why a machine's cores are idle.
type Backlog struct {
	// Inputs have their keys and lack their records. Results are done, and not yet acknowledged.
	Inputs, Results int
	// Connected is set while a placer serves the machine, and FetchesData while it downloads a function's data.
	Connected, FetchesData bool
}

// Backlog returns what the machine waits for just now.
func (a *Agent) Backlog() Backlog {
	a.loop.Lock()
	defer a.loop.Unlock()
	return Backlog{
		Inputs:      a.tally[awaited] + a.tally[deferred] + a.tally[missing],
		Results:     a.tally[finished] + a.tally[reported],
		Connected:   a.link != nil && a.link.online && a.link.serving,
		FetchesData: a.isFetching(),
	}
}
