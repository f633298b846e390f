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

// Invite is the operator's command that adds an owner who may read a job.
func Invite(s api.JobStatus) string {
	return strings.Join(append([]string{"capline invite NAME"}, s.Terms.Readers.Require.List()...), " --tag ")
}

// Tagging has the operator's commands that let an owner who is enrolled already read a job. It is empty if that requires no tag.
func Tagging(s api.JobStatus) string {
	var commands []string
	for _, tag := range s.Terms.Readers.Require.List() {
		commands = append(commands, "capline owners tag "+tag+" NAME")
	}
	return strings.Join(commands, " && ")
}

// Tags lists an enrollment's, and says which do not count.
func Tags(a api.Account) string {
	if a.VoidTags == "" {
		return a.Tags.String()
	}
	return fmt.Sprintf("%v (not counted, since an enrollment merged with it lacks: %v)", a.Tags, a.VoidTags)
}
