package escrow

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func (s *site) setZones(letters string) {
	nodes := slices.Clone(*s.nodes.Load())
	for i := range nodes {
		nodes[i].Zone = letters[i : i+1]
	}
	s.nodes.Store(&nodes)
}

func TestEveryCopyOutlastsItsWritersZone(t *testing.T) {
	for _, zonesComeLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 6)
			if !zonesComeLate {
				s.setZones("aaaabc")
			}
			for i := range 20 {
				s.put(s.ledgers[0].running.Load(), fmt.Sprint(key, i), text)
			}
			if zonesComeLate {
				s.setZones("aaaabc")
				time.Sleep(2 * sampleEvery)
			}
			for _, l := range s.ledgers[:4] {
				l.stop()
			}
			synctest.Wait() // A sample that is under way would write blobs back while they are being removed.
			s.lose()
			for i := range 20 {
				_, err := s.ledgers[5].running.Load().Stat(t.Context(), fmt.Sprint(key, i))
				s.check(err)
			}
		})
	}
}
