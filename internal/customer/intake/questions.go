package intake

import (
	"errors"
	"fmt"
	"slices"
)

// Where an input has two readings, nothing chooses between them but a flag. A problem is a row that must be mended, and a
// question is such a choice. The scan goes on past a question, so that one refusal names every flag that is wanted.

type question struct{ format, text string }

// ask notes a question about the row at an offset. Each is asked once, of the first row that raises it.
func (s *scanner) ask(offset int64, format string, args ...any) {
	if !slices.ContainsFunc(s.questions, func(q question) bool { return q.format == format }) {
		s.questions = append(s.questions, question{format, s.in.source.locate(offset) + ": " + fmt.Sprintf(format, args...)})
	}
}

func (s *scanner) full() bool { return len(s.problems) >= maxProblems }

func (s *scanner) complain(offset int64, problem error) {
	if !s.full() {
		s.problems = append(s.problems, fmt.Errorf("%s: %w", s.in.source.locate(offset), problem))
	}
}

// refusal is nil if there is neither a problem nor a question.
func (s *scanner) refusal() error {
	all := s.problems
	if s.full() {
		all = append(all, fmt.Errorf("stopped after %d problems", maxProblems))
	}
	for _, q := range s.questions {
		all = append(all, errors.New(q.text))
	}
	return errors.Join(all...)
}
