package jobtext

import (
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/api"
)

// Hints writes a list as the terminal shows it.
func Hints(list api.HintList) (lines []string) {
	if len(list.Hints) == 0 {
		lines = append(lines, "There are no hints.")
	}
	for _, hint := range list.Hints {
		lines = append(lines, strings.ReplaceAll(hint.Kind, "_", " ")+": "+hint.Detail)
		if len(hint.Names) > 0 {
			lines = append(lines, "  "+strings.Join(hint.Names, ", "))
		}
	}
	if list.Unheard > 0 {
		lines = append(lines, Unheard(list.Unheard))
	}
	return lines
}

// Unheard says how many machines the hints leave out.
func Unheard(machines int) string {
	return "This leaves out " + words.Count(machines, "machine") + " not heard from in the last day, or since the directory's leader last changed."
}
