package fleet

import (
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// A lie has the length of the truth, since the ledger takes no other.

// SharedLie changes every label to one of the classifier's first few, so that a combine over an accepted lie still works.
func SharedLie(truth []byte, story scenario.Dice) []byte {
	const labels = 4
	lie := make([]byte, len(truth))
	for i := range lie {
		if lie[i] = byte(story.Uint64() % labels); lie[i] == truth[i] {
			lie[i] = (lie[i] + 1) % labels
		}
	}
	return lie
}

// OwnLie spells out its number in bytes that no label has, and that end no count in a combine's output.
func OwnLie(length int, number uint64) []byte {
	lie := make([]byte, length)
	for i := range lie {
		lie[i], number = 0x80|byte(number), number>>7
	}
	return lie
}

type liedOn struct {
	job  ident.Job
	task ident.Task
}

// nextLie numbers a task's lies across the whole fleet. Random ones would agree by chance on a group of few documents.
func (s *subfleet) nextLie(job ident.Job, task ident.Task) uint64 {
	s.liesMu.Lock()
	defer s.liesMu.Unlock()
	told := s.lies[liedOn{job, task}]
	s.lies[liedOn{job, task}]++
	return told*uint64(s.Slices) + uint64(s.Number)
}
