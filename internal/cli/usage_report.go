package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/terminal"
	"capline/internal/base/words"
	"capline/internal/customer/export"
)

func (a *accountCommands) usageCommand() *cobra.Command {
	var (
		view       viewpoint
		period     client.Period
		by, format string
	)
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show the work of ended jobs, by customer or by owner",
		Long: `Show the work of the jobs that ended in a period, also those since deleted. A customer sees its own, and an operator everybody's.

Only results on which enough different owners agreed count. Those that differed from such a result are counted apart, as refuted.
Days are in UTC, and both ends are included. If the blob store has damaged some records, the exit code is 1.`,
		Example: `  capline usage --from 2027-01-01 --to 2027-01-31
  capline usage --operator --format csv > customers.csv
  capline usage --by owner --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			role := client.Role(by)
			switch {
			case role != client.Customer && role != client.Owner:
				return usageErrorf("--by must be customer or owner")
			case !slices.Contains([]string{"table", "csv", "json"}, format):
				return usageErrorf("--format must be table, csv or json")
			}
			if err := period.Validate(); err != nil {
				return err
			}
			view.operator = view.operator || role == client.Owner
			c, err := a.connect(view.roles()...)
			if err != nil {
				return err
			}
			report, err := c.Usage(cmd.Context(), role, period)
			if err != nil {
				return err
			}
			switch format {
			case "csv":
				err = writeUsageCSV(a.stdout, report)
			case "json":
				err = terminal.WriteJSON(a.stdout, report)
			default:
				err = a.emit(report, func(p *page) { printUsageReport(p, report) })
			}
			if err == nil && report.Unreadable > 0 {
				return fmt.Errorf("these figures may be too low, since the blob store has damaged the record of %s: the log of the directory's leader names what to put back",
					words.Count(report.Unreadable, "job"))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&period.From, "from", "", "first `day`, as in 2027-01-01 (default: the earliest)")
	cmd.Flags().StringVar(&period.To, "to", "", "last `day` (default: the latest)")
	cmd.Flags().StringVar(&by, "by", string(client.Customer), "a row for each customer, or for each owner, which takes the operator's token")
	cmd.Flags().StringVar(&format, "format", "table", "table, csv or json")
	view.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func printUsageReport(p *page, report client.UsageReport) {
	if len(report.Rows) == 0 {
		p.linef("No work was recorded in that period.")
		return
	}
	row := func(name, jobs any, rest ...any) {
		if report.By == client.Customer {
			rest = append([]any{jobs}, rest...)
		}
		p.row(append([]any{name}, rest...)...)
	}
	figures := func(name string, w client.Work) {
		row(name, words.Number(w.Jobs), words.Number(w.Groups), words.Number(w.Combines), words.Number(w.Documents),
			humanize.Bytes(w.InputBytes), words.Number(w.Results), words.Number(w.Refuted))
	}
	row(strings.ToUpper(string(report.By)), "JOBS", "GROUPS", "COMBINES", "DOCUMENTS", "INPUT", "RESULTS", "REFUTED")
	for _, r := range report.Rows {
		if len(r.Merged) > 0 {
			r.Name += " (with " + strings.Join(r.Merged, ", ") + ")"
		}
		figures(r.Name, r.Work)
	}
	if len(report.Rows) > 1 {
		figures("(all)", report.Total())
	}
}

func writeUsageCSV(to io.Writer, report client.UsageReport) error {
	sheet, second := export.Sheet{OnTerminal: terminal.Is(to)}, "jobs"
	if report.By == client.Owner {
		second = "merged"
	}
	table := [][]string{{string(report.By), second, "groups", "combines", "documents", "input_bytes", "results", "refuted"}}
	for _, r := range report.Rows {
		cells := []string{sheet.TextCell(r.Name)}
		for _, n := range []uint64{r.Jobs, r.Groups, r.Combines, r.Documents, r.InputBytes, r.Results, r.Refuted} {
			cells = append(cells, fmt.Sprint(n))
		}
		if report.By == client.Owner {
			cells[1] = sheet.TextCell(strings.Join(r.Merged, "; "))
		}
		table = append(table, cells)
	}
	return csv.NewWriter(to).WriteAll(table)
}
