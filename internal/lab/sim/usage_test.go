package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
	"capline/internal/worker/agent"
)

// A payroll works out from transcripts, in the plainest way, what the cluster should say of usage.
type payroll struct {
	*world
	names  map[ident.Enrollment]string
	tokens map[string]api.Token
	// payee has the first of each merged enrollment's owner.
	payee     map[string]string
	customers map[string]client.Work
	owners    map[string]client.Work
	voids     int
}

func (w *world) newPayroll(owners ...string) *payroll {
	p := &payroll{
		world: w, names: map[ident.Enrollment]string{}, tokens: map[string]api.Token{}, payee: map[string]string{},
		customers: map[string]client.Work{}, owners: map[string]client.Work{},
	}
	for i, name := range owners {
		attempt := func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			time.Sleep(200 * time.Millisecond)
			result, failure := run()
			if name == "liar" {
				result = fleet.OwnLie(len(result), uint64(i))
			}
			return result, failure, true
		}
		p.tokens[name], _ = w.account(client.Owner, name)
		line := w.visitor("machine")
		identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(p.tokens[name].Encode()))))
		machine := must.Get(agent.New(identity, agent.Config{Cores: 1, Loader: &w.loader, Dial: line.dial, Hooks: agent.Hooks{Attempt: attempt}}))
		go func() { _ = machine.Run(w.ctx) }()
		p.names[identity.Enrollment], p.payee[name] = name, name
	}
	return p
}

const documentsInGroup = 3

func (p *payroll) begin(customer *client.Client, groups int) *client.Job {
	documents := make([][]client.Document, groups)
	for i := range groups * documentsInGroup {
		documents[i%groups] = append(documents[i%groups], client.Document{ID: fmt.Sprint("exhibit-", i), Bytes: fmt.Append(nil, api.NewSecret().Hash())})
	}
	input := client.InputOf(documents)
	j := must.Get(client.NewJob(p.newFolder(), input, client.JobOptions{Name: "exhibits", Cap: client.Percent(100), MergeMargin: 1}))
	must.Get(customer.Submit(p.ctx, j, input, nil))
	return j
}

func (p *payroll) awaitAccepted(customer *client.Client, j *client.Job, groups uint32) {
	for must.Get(customer.Status(p.ctx, j.ID())).Accepted < groups {
		time.Sleep(100 * time.Millisecond)
	}
}

func (p *payroll) merge(first, other string) {
	must.Get(p.operator.Merge(p.ctx, first, other))
	p.payee[other] = first
}

// seconders returns two owners who have agreed on a result, so that merging them makes one void. The earlier one, whose name the merged owner keeps, is first.
func (p *payroll) seconders(j *client.Job) (pair []string) {
	voters := map[[2]uint32][]string{}
	for _, record := range must.Get(p.customer.Transcript(p.ctx, j.ID())).Records {
		p.demand(transcript.Read(record, func(e transcript.Event) error {
			switch answer := [2]uint32{uint32(e.Task), e.Number}; e.Kind {
			case transcript.Report:
				voters[answer] = append(voters[answer], p.names[e.Enrollment])
			case transcript.Accept:
				pair = voters[answer]
			}
			return nil
		}), "reading a transcript")
	}
	return slices.Sorted(slices.Values(pair))
}

// count adds a job that deals no more.
func (p *payroll) count(name string, customer *client.Client, j *client.Job) {
	type result struct {
		by   ident.Enrollment
		task ident.Task
	}
	results, void, accepted, ended := map[result]uint32{}, map[result]bool{}, map[ident.Task]uint32{}, false
	for _, record := range must.Get(customer.Transcript(p.ctx, j.ID())).Records {
		p.demand(transcript.Read(record, func(e transcript.Event) error {
			switch ended = ended || e.Kind == transcript.Finish || e.Kind == transcript.Cancel; {
			case ended:
			case e.Kind == transcript.Report:
				results[result{e.Enrollment, e.Task}] = e.Number
			case e.Kind == transcript.Void:
				// An attempt that is void before it has a result costs nothing: that result can still be the merged owner's one vote.
				_, void[result{e.Enrollment, e.Task}] = results[result{e.Enrollment, e.Task}]
			case e.Kind == transcript.Accept:
				accepted[e.Task] = e.Number
			}
			return nil
		}), "reading a transcript")
	}
	one := func(task ident.Task) client.Work {
		if task.IsCombine() {
			return client.Work{Combines: 1}
		}
		return client.Work{Groups: 1, Documents: documentsInGroup}
	}
	bill := client.Work{Jobs: 1}
	for task := range accepted {
		bill = bill.Plus(one(task))
	}
	for r, answer := range results {
		var pay client.Work
		switch {
		case accepted[r.task] == 0:
			continue
		case accepted[r.task] != answer:
			pay.Refuted = 1
		case void[r]:
			p.voids++
			continue
		default:
			pay = one(r.task).Plus(client.Work{Results: 1})
		}
		p.owners[p.names[r.by]] = p.owners[p.names[r.by]].Plus(pay)
		bill = bill.Plus(client.Work{Results: pay.Results, Refuted: pay.Refuted})
	}
	p.customers[name] = p.customers[name].Plus(bill)
}

// usage leaves the bytes out, once it has seen that there are some for each group.
func (p *payroll) usage(asker *client.Client, by client.Role, period client.Period) map[string]client.Work {
	rows := map[string]client.Work{}
	for _, row := range must.Get(asker.Usage(p.ctx, by, period)).Rows {
		if row.InputBytes < 64*row.Documents || row.Groups == 0 && row.InputBytes > 0 {
			p.failf("%s has %+v", row.Name, row.Work)
		}
		row.InputBytes = 0
		rows[row.Name] = row.Work
	}
	return rows
}

func (p *payroll) expect(when string) {
	time.Sleep(10 * time.Second)
	owners := map[string]client.Work{}
	for name, work := range p.owners {
		owners[p.payee[name]] = owners[p.payee[name]].Plus(work)
	}
	for by, want := range map[client.Role]map[string]client.Work{client.Customer: p.customers, client.Owner: owners} {
		if got := p.usage(p.operator, by, client.Period{}); !maps.Equal(got, want) {
			p.failf("%s, usage by %s is\n%+v\nand the transcripts give\n%+v", when, by, got, want)
		}
	}
	for name, token := range p.tokens {
		own := must.Get(api.OwnWork.Call(p.ctx, api.NewCallerVia(token, p.visitor(name).dial), api.None{}))
		if own.InputBytes = 0; own != owners[p.payee[name]] {
			p.failf("%s, %s is told of %+v, and the transcripts give %+v", when, name, own, owners[p.payee[name]])
		}
	}
}

func TestUsageAddsUpToTheTranscriptsWhateverFollows(t *testing.T) {
	playWitnessed(t, func(w *world) {
		owners := []string{"ada", "ben", "cem", "dee", "eli", "fay", "gus", "hal", "liar"}
		p := w.newPayroll(owners...)
		_, smith := w.account(client.Customer, "smith")
		first := p.begin(w.customer, 100)
		p.awaitAccepted(w.customer, first, 60)
		pair := p.seconders(first)
		p.merge(pair[0], pair[1])
		w.awaitEnd(first)
		p.count("default", w.customer, first)
		p.expect("after a merge in a running job")
		if liar := p.owners["liar"]; p.voids == 0 || liar.Refuted == 0 || liar != (client.Work{Refuted: liar.Refuted}) {
			w.failf("the merge made %d results void, and the liar has %+v", p.voids, liar)
		}

		rerun := must.Get(w.customer.Rerun(w.ctx, first, client.RerunOptions{})).Job
		other := p.begin(smith, 20)
		w.awaitEnd(rerun)
		must.Get(smith.Wait(w.ctx, other.ID()))
		unmerged := slices.DeleteFunc(owners, func(name string) bool { return slices.Contains(pair, name) })
		p.merge(unmerged[0], unmerged[1])
		p.count("default", w.customer, rerun)
		p.count("smith", smith, other)
		p.expect("after a rerun and a later merge")
		w.backUp()

		if own := p.usage(smith, client.Customer, client.Period{}); !maps.Equal(own, map[string]client.Work{"smith": p.customers["smith"]}) {
			w.failf("a customer sees %+v", own)
		}
		if _, err := smith.Usage(w.ctx, client.Owner, client.Period{}); client.CodeOf(err) != api.Forbidden {
			w.failf("a customer who asks for the owners gets %v", err)
		}

		w.demand(w.customer.DeleteRuns(w.ctx, first.ID(), []client.JobID{rerun.ID()}), "deleting")
		w.demand(w.customer.Delete(w.ctx, first.ID()), "deleting")
		p.expect("after a deletion")
		w.wipeAll()
		w.awaitWhole()
		p.expect("after the loss of every disk")

		cutOff := p.begin(smith, 100)
		p.awaitAccepted(smith, cutOff, 20)
		for range 2 {
			restart := killAll(w.ledgers)
			w.install(w.backups[0])
			restart()
			w.awaitWhole()
			if p.customers["smith"].Jobs == 1 {
				p.count("smith", smith, cutOff)
			}
			p.expect("after a restore")
		}
		w.changeStore(func(blobs map[string][]byte) {
			for key, sealed := range blobs {
				if isUnder(key, "archives/usage") && (strings.Contains(key, first.ID().String()) || bytes.Contains(sealed, []byte("smith"))) {
					w.failf("%s shows a job or a customer", key)
				}
			}
		})
	})
}

func TestASlicedJobAndItsRerunAreEachOneJobOfUsage(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		j := w.withSlices(slicedOwners + 8).submitSliced()
		total := func(j *client.Job) client.Work {
			w.awaitEnd(j)
			time.Sleep(5 * time.Second)
			return must.Get(w.customer.Usage(w.ctx, client.Customer, client.Period{})).Total()
		}
		once := total(j)
		twice := total(must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{})).Job)
		want := client.Work{Jobs: 1, Groups: slicedGroups, Documents: slicedGroups, InputBytes: once.InputBytes, Results: 2 * slicedGroups}
		if once != want || twice != want.Plus(want) {
			w.failf("the job has %+v, and with its rerun %+v", once, twice)
		}
	})
}
