package jobtext

import (
	"fmt"
	"strings"

	"capline/internal/proto/api"
)

// Readers says who may read a job.
func Readers(s api.JobStatus) string {
	text := "any owner"
	if tags := s.Terms.Readers.Require; tags != "" {
		text = "only owners tagged " + strings.Join(tags.List(), " and ")
	}
	var excluded []string
	for _, e := range s.Terms.Readers.Exclude.List() {
		owner := fmt.Sprintf("owner number %d", e)
		if name := s.Names[e]; name != "" {
			owner = fmt.Sprintf("%s (number %d)", name, e)
		}
		excluded = append(excluded, owner)
	}
	if len(excluded) > 0 {
		text += ", but never " + strings.Join(excluded, ", ")
	}
	return text
}
