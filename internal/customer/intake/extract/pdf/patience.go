package pdf

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Only a clock can stop PDFium, and a repeated submit must get the same rows to find its job. So this machine remembers
// the outcome for each file that came anywhere near its limit.

// secondsFor is the limit for a file of some size.
func secondsFor(bytes int) int { return 120 + 20*(bytes>>20) }

// nearShare is the part of its limit after which a file is remembered. One that took less passes it only on a machine that has become so many times slower.
const nearShare = 20

// The outcomes that are remembered.
const (
	wasRead    = "read"
	wasStopped = "stopped"
)

// A patience is that with one file.
type patience struct {
	// note is the file that has the outcome, or is empty.
	note          string
	seconds, left int
	outcome       string
	cancelled     <-chan struct{}
}

func patienceFor(content []byte, seconds int) *patience {
	p := &patience{seconds: seconds, left: seconds}
	if folder := cacheFolder(); folder != "" {
		p.note = filepath.Join(folder, fmt.Sprintf("%x", sha256.Sum256(content)))
		outcome, _ := os.ReadFile(p.note) // Few files have one.
		p.outcome = string(outcome)
	}
	return p
}

// isLate counts ticks, so that time in which the program was suspended does not count.
func (p *patience) isLate(done <-chan struct{}) bool {
	for tick := time.Tick(time.Second); p.left > 0 || p.outcome == wasRead; p.left-- {
		select {
		case <-done:
			return false
		case <-p.cancelled:
			return true
		case <-tick:
		}
	}
	return true
}

func (p *patience) isCancelled() bool {
	select {
	case <-p.cancelled:
		return true
	default:
		return false
	}
}

func (p *patience) remember(outcome string) {
	if p.note != "" && p.outcome == "" && nearShare*(p.seconds-p.left) >= p.seconds {
		_ = os.WriteFile(p.note, []byte(outcome), 0o600) // Without it the file is timed again.
	}
}
