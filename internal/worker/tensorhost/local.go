package tensorhost

import (
	"context"

	"capline/internal/base/must"
	"capline/internal/worker/tensorop"
)

// A Local is workspace.Imports within one process, for self-tests and for testing a module's code without a sandbox.
type Local struct {
	*tensorop.Recorder
	host    *Host
	backend *Backend
}

// NewLocal returns one whose workspace is not yet reserved.
func NewLocal(h *Host) *Local {
	l := &Local{host: h}
	l.Recorder = tensorop.NewRecorder(h.data, l.run)
	return l
}

func (l *Local) run(list tensorop.List) []float32 {
	work := tensorop.Work{Fresh: l.backend == nil, List: list}
	if work.Fresh {
		l.backend = NewBackend(l.host, &tensorop.Model{Bounds: l.Bounds()})
	}
	fetched, _, err := l.backend.Run(context.Background(), []tensorop.Work{work})
	return must.Get(fetched, err)[0]
}

// Close frees the workspace.
func (l *Local) Close() {
	if l.backend != nil {
		l.backend.Close()
	}
}
