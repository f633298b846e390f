package intake

import (
	"errors"
	"fmt"
	"slices"
)

// Where an input has two readings, nothing chooses between them but a flag. A problem is a row that must be mended, and a
// question is such a choice. The scan goes on past a question, so that one refusal names every flag that is wanted.

type question struct{ topic, text string }

// ask notes a question about the row at an offset. Each is asked once, of the first row that raises it.
func (s *scanner) ask(offset int64, format string, args ...any) {
	s.askAbout("", offset, format, args...)
}

// askAbout is ask, but once for each subject.
func (s *scanner) askAbout(subject string, offset int64, format string, args ...any) {
	if topic := subject + "\x00" + format; !slices.ContainsFunc(s.questions, func(q question) bool { return q.topic == topic }) {
		s.questions = append(s.questions, question{topic, s.in.source.locate(offset) + ": " + fmt.Sprintf(format, args...)})
	}
}

// doubt notes a row that is unlike the others. It is read as --irregular-rows would have it, so that it hides no question.
func (s *scanner) doubt(offset int64, finding error) {
	if finding != nil && len(s.irregular) < maxProblems {
		s.irregular = append(s.irregular, fmt.Errorf("%s: %w", s.in.source.locate(offset), finding))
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
	all := slices.Concat(s.irregular, s.problems)
	if s.full() {
		all = append(all, fmt.Errorf("stopped after %d problems", maxProblems))
	}
	for _, q := range s.questions {
		all = append(all, errors.New(q.text))
	}
	return errors.Join(all...)
}
