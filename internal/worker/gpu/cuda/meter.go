package cuda

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"capline/internal/worker/gpu/relay"
)

// MeterLibrary comes with the driver, and MeterFunctions are all that it is asked for.
const MeterLibrary = "libnvidia-ml.so.1"

var MeterFunctions = []string{"nvmlInit_v2", "nvmlDeviceGetHandleByPciBusId_v2", "nvmlDeviceGetProcessUtilization"}

// A Sample is nvmlProcessUtilizationSample_t.
type Sample struct {
	PID, _ uint32
	// Micros is when it was taken, since 1970.
	Micros uint64
	// Percent is the part of the time in which the process's kernels or shaders ran.
	Percent, _, _, _ uint32
}

const (
	statusNoSamples = 6
	maxSamples      = 1024
)

// A Meter tells which processes use a GPU. It takes none of its memory, and is for one goroutine.
type Meter struct {
	library *relay.Library
	device  uint64
}

// OpenMeter takes the Bus of an Info.
func OpenMeter(bus string) (*Meter, error) {
	library, err := relay.Start(MeterLibrary, MeterFunctions, 2*maxSamples*binary.Size(Sample{}), Environment())
	if err != nil {
		return nil, fmt.Errorf("NVIDIA's management library cannot be loaded: %w", err)
	}
	name, nameAt := library.Room(len(bus) + 1)
	copy(name, bus)
	device, deviceAt := library.Room(8)
	library.Queue("nvmlInit_v2")
	library.Queue("nvmlDeviceGetHandleByPciBusId_v2", nameAt, deviceAt)
	if err := flushInTime(library); err != nil {
		library.Close()
		return nil, err
	}
	return &Meter{library, binary.LittleEndian.Uint64(device)}, nil
}

// flushInTime fails where a GPU that has hung would keep the call waiting.
func flushInTime(library *relay.Library) error {
	defer time.AfterFunc(time.Minute, library.Close).Stop()
	return library.Flush()
}

// Close ends its process.
func (m *Meter) Close() { m.library.Close() }

// Since returns the samples that were taken after a time.
func (m *Meter) Since(since time.Time) ([]Sample, error) {
	found, foundAt := m.library.Room(maxSamples * binary.Size(Sample{}))
	count, countAt := m.library.Room(4)
	binary.LittleEndian.PutUint32(count, maxSamples)
	m.library.Queue("nvmlDeviceGetProcessUtilization", m.device, foundAt, countAt, uint64(since.UnixMicro()))
	err := flushInTime(m.library)
	if status := (relay.StatusError{}); errors.As(err, &status) && status.Status == statusNoSamples {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	samples := make([]Sample, min(binary.LittleEndian.Uint32(count), maxSamples))
	_, err = binary.Decode(found, binary.LittleEndian, samples)
	return samples, err
}
