package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

// readersFlags say who may read a job.
type readersFlags struct{ client.ReadersRequest }

func (f *readersFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.Require, "require", nil, "give keys only to owners with this `tag`, of those that capline readers lists; may be repeated")
	cmd.Flags().StringArrayVar(&f.Exclude, "exclude", nil, "give no key to the `owner` with this name or number; may be repeated")
}

func (f readersFlags) given() bool { return len(f.Require)+len(f.Exclude) > 0 }

// flagsFor writes the flags that ask for just these readers.
func flagsFor(readers client.Readers) string {
	if readers.IsZero() {
		return "no --require or --exclude"
	}
	var flags []string
	for _, tag := range readers.Require.List() {
		flags = append(flags, "--require "+tag)
	}
	for _, e := range readers.Exclude.List() {
		flags = append(flags, fmt.Sprintf("--exclude %s%d", api.OwnerNumber, e))
	}
	return strings.Join(flags, " ")
}

func (a *accountCommands) readersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "readers [NAME]",
		Short: "List the tags for --require, or confirm an owner's name for --exclude",
		Long: `List the tags that the operator has given to owners. With an owner's whole name, give its number, by which jobs show it.
Customers cannot list or search volunteers' names. Ask the operator, who alone knows who is behind each.`,
		Example: "  capline readers\n  capline readers \"Acme Corp\"",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return a.listTags(cmd.Context())
			}
			return a.confirmOwner(cmd.Context(), args[0])
		},
	}
	a.addTokenFlag(cmd)
	return cmd
}

func (a *accountCommands) listTags(ctx context.Context) error {
	c, err := a.connect(profile.Customer, profile.Operator)
	if err != nil {
		return err
	}
	tags, err := c.Tags(ctx)
	if err != nil {
		return err
	}
	return a.emit(api.TagList{Tags: tags}, func(p *page) {
		if len(tags) == 0 {
			p.linef("No owner has a tag. The operator gives them with `capline owners tag`.")
			return
		}
		p.row("TAG", "OWNERS SEEN IN THE LAST DAY")
		for _, tag := range tags {
			p.row(tag.Tag, words.Number(tag.Owners))
		}
	})
}

func (a *accountCommands) confirmOwner(ctx context.Context, name string) error {
	caller, err := a.caller(profile.Customer, profile.Operator)
	if err != nil {
		return err
	}
	number, err := api.NumberOwner.Call(ctx, caller, name)
	if err != nil {
		return err
	}
	result := struct {
		Number uint32 `json:"number"`
		Check  string `json:"check,omitempty"`
	}{number.Value, number.Check}
	return a.emit(result, func(p *page) { p.linef("%s is owner number %s.", name, number) })
}

func (a *accountCommands) tagCommand(verb, short string, change func(tags []string) client.TagsRequest) *cobra.Command {
	var names nameFlags
	cmd := &cobra.Command{
		Use:   verb + " TAG NAME...",
		Short: short,
		Long: short + `. A job with --require gives keys only to owners who have its tags at that moment.
A merged owner has a tag only if each of its enrollments does. Customers can see tags.
The command returns once every shard obeys and the blob store has the change.`,
		Example: fmt.Sprintf("  capline owners %s nda alice bob\n  capline owners %[1]s country:de --names-from germany.txt", verb),
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			request := change(args[:1])
			request.Names, err = names.read(args[1:])
			if err != nil {
				return err
			}
			return a.setTags(cmd.Context(), request)
		},
	}
	names.addTo(cmd)
	return cmd
}

func (a *accountCommands) tagCommands() []*cobra.Command {
	return []*cobra.Command{
		a.tagCommand("tag", "Give owners a tag, such as a country or a signed undertaking", func(tags []string) client.TagsRequest { return client.TagsRequest{Give: tags} }),
		a.tagCommand("untag", "Take a tag from owners", func(tags []string) client.TagsRequest { return client.TagsRequest{Take: tags} }),
	}
}

func (a *accountCommands) setTags(ctx context.Context, request client.TagsRequest) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	if len(request.Take) > 0 { // A misspelt tag must not seem to have been taken away.
		if _, err := api.KnowTags.Call(ctx, c.Caller(), request.Take); err != nil {
			return err
		}
	}
	reply, err := c.SetTags(ctx, request)
	if err != nil {
		return err
	}
	return a.emit(struct {
		client.TagsRequest
		client.TagsReply
	}{request, reply}, func(p *page) {
		change := "Gave the tag " + strings.Join(request.Give, "") + " to"
		if len(request.Take) > 0 {
			change = "Took the tag " + request.Take[0] + " from"
		}
		p.linef("%s %s. Every shard has acknowledged it.", change, words.Count(len(request.Names), "enrollment"))
		if len(reply.Lacking) > 0 {
			p.linef("A merged owner has it only once these have it too: %s.", strings.Join(reply.Lacking, ", "))
		}
	})
}
