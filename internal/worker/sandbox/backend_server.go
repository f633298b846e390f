package sandbox

import (
	"encoding/binary"
	"fmt"
	"runtime"

	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorop"
)

// A backendServer is the process that keeps one job's workspaces, and does their operations on the processors.
// It runs no module's code, checks every list again, and is confined as a sandbox is.
type backendServer struct {
	host    *tensorhost.Host
	model   tensorop.Model
	backend *tensorhost.Backend
}

func newBackendServer(s settings) (*backendServer, error) {
	data, err := openData(s.DataPath, int(s.DataBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: it cannot read the function's data: %w", ErrBroken, err)
	}
	b := &backendServer{model: tensorop.Model{Bounds: *s.Backend}}
	b.host, err = newTensorHost(s, &data)
	if err != nil {
		return nil, err
	}
	b.backend = tensorhost.NewBackend(b.host, &b.model)
	return b, s.confine()
}

func (s *server) serveBackend(b *backendServer) error {
	garbage := newCollector(0)
	for step := b.start; ; step = b.run {
		if err := s.answer(step); err != nil {
			return err
		}
		garbage.collectIfDue()
	}
}

var errBadList = fmt.Errorf("%w: a list of tensor operations is cut short", ErrBroken)

// start takes the lists of the model's start.
func (b *backendServer) start(encoded []byte) ([]byte, error) {
	for len(encoded) > 0 {
		list, rest, ok := tensorop.CutList(encoded)
		if !ok {
			return nil, errBadList
		}
		b.model.Start, encoded = append(b.model.Start, list), rest
	}
	if err := b.backend.Start(background); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	b.model.Start = nil
	return nil, nil
}

// A batch is a batchHeader, the number of each seat that is taken, and then a workHeader and a list for each document.
// Its answer has all that they fetched, in turn.
type (
	batchHeader struct{ Cores, Seated uint32 }
	workHeader  struct {
		Seat  uint32
		Fresh bool
	}
)

func appendBatch(to []byte, cores int, seated []int, batch []tensorop.Work) []byte {
	add := func(value any) { to, _ = binary.Append(to, binary.LittleEndian, value) } // Each has a fixed size.
	add(batchHeader{uint32(cores), uint32(len(seated))})
	for _, seat := range seated {
		add(uint32(seat))
	}
	for _, work := range batch {
		add(workHeader{uint32(work.Seat), work.Fresh})
		to = work.Append(to)
	}
	return to
}

func decodeBatch(encoded []byte) (cores int, seated []int, batch []tensorop.Work, ok bool) {
	ok = true
	take := func(value any) {
		n, err := binary.Decode(encoded, binary.LittleEndian, value)
		encoded, ok = encoded[n:], ok && err == nil
	}
	var header batchHeader
	take(&header)
	for range header.Seated {
		var seat uint32
		take(&seat)
		seated = append(seated, int(seat))
	}
	for ok && len(encoded) > 0 {
		var own workHeader
		take(&own)
		list, rest, whole := tensorop.CutList(encoded)
		batch, encoded, ok = append(batch, tensorop.Work{Seat: int(own.Seat), Fresh: own.Fresh, List: list}), rest, ok && whole
	}
	return int(header.Cores), seated, batch, ok
}

func (b *backendServer) run(encoded []byte) (answer []byte, _ error) {
	cores, seated, batch, ok := decodeBatch(encoded)
	if !ok {
		return nil, errBadList
	}
	runtime.GOMAXPROCS(cores + 1) // One is for the goroutine that watches the parent.
	b.host.UseCores(cores)
	b.backend.Keep(seated)
	fetched, _, err := b.backend.Run(background, batch)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	for _, numbers := range fetched {
		answer = append(answer, tensorop.AsBytes(numbers)...)
	}
	return answer, nil
}
