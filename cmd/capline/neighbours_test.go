package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// submitUnopenable is a customer's own program that seals its groups, in sound packs, under another secret than the job's.
func submitUnopenable(t *testing.T, token string, groups uint32) (id string) {
	ctx, caller, secret := t.Context(), clientOf(t, token).Caller(), api.NewSecret()
	prepared, err := api.Prepare.Call(ctx, caller, api.PrepareRequest{Secret: secret})
	must(t, err)
	put := func(kind pack.Kind, data []byte) ident.Hash {
		hash := ident.Hash(sha256.Sum256(data))
		eventually(t, func() (bool, any) {
			request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+caller.Placers()[0]+pack.UploadRoot+kind.Key(prepared.Job, hash), bytes.NewReader(data))
			must(t, err)
			request.Header.Set("Authorization", "Bearer "+prepared.Ticket)
			response, err := caller.HTTP().Do(request)
			if err != nil {
				return false, err
			}
			return response.Body.Close() == nil && response.StatusCode == http.StatusOK, response.Status
		})
		return hash
	}
	manifest, _, err := (&pack.Manifest{
		Job: prepared.Job, Incarnation: prepared.Incarnation, Packs: []pack.Ref{{Size: pack.TargetBytes, Groups: groups}},
		Terms: job.Terms{Groups: groups, Documents: uint64(groups), Cap: groups, Checks: 1, Weight: 1, Function: spec.Spec{Format: spec.Current}},
	}).Encode()
	must(t, err)
	hash := put(pack.Manifests, manifest)
	_, err = api.PutList.Call(ctx, caller, api.ListPart{Job: prepared.Job, Sealed: []byte{1}})
	must(t, err)
	_, err = api.Submit.Call(ctx, caller, api.SubmitRequest{Secret: secret, Manifest: hash})
	must(t, err)
	prepared, err = api.Prepare.Call(ctx, caller, api.PrepareRequest{Secret: secret})
	must(t, err)
	plaintext, err := function.AppendGroup(nil, [][]byte{[]byte("a note")})
	must(t, err)
	mistaken := keys.NewJobSecret().Keys()
	hash = put(pack.Packs, pack.Build(nil, prepared.Job, 0, groups, func(dst []byte, group uint32) []byte { return mistaken.SealGroup(dst, group, 1, plaintext) }))
	_, err = api.Store.Call(ctx, caller, api.StoreRequest{Job: prepared.Job, Packs: []api.StoredPack{{Groups: groups, Hash: hash}}})
	must(t, err)
	return prepared.Job.String()
}

func TestASoundJobFinishesAtItsUsualLimitBesideEachKindOfBadOne(t *testing.T) {
	t.Parallel()
	const lookup = "../../internal/lab/drill/customer/lookup.wasm"
	p := newCluster(t)
	lose := func(id, kind string) string {
		must(t, os.RemoveAll(filepath.Join(p.home, "cluster", "blobs", "jobs", id, kind)))
		return id
	}
	other, weights := p.newCustomer("other"), fileOf(t, "weights", strings.Repeat("w", 1000))
	submit := func(texts []string, flags ...string) string {
		return other.ok(append([]string{"submit", folderOf(t, texts), "--cap", "100%", "--docs-per-group", "1", "--no-combine"}, flags...)...)
	}
	probe := fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe)))
	var panics []string
	for i := range 40 {
		panics = append(panics, fmt.Sprint("panic ", i))
	}
	dealt := []string{
		submit(panics, "--function", probe, "--result-bytes", "16"),
		submit(slices.Repeat([]string{"spin"}, 2), "--function", probe, "--result-bytes", "16", "--function-time", "1s"),
		lose(submit(numbered(1000, 40), "--function", fileOf(t, "tiny.wasm", string(functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()))), "modules"),
		lose(submit(numbered(2000, 40)), "packs"),
	}
	lose(submit(numbered(3000, 40), "--function", lookup, "--data", weights), "data-parts")
	careless, token := newPerson(t), p.ok("invite", "--role", "customer", "careless")
	unopenable := submitUnopenable(t, token, 200)
	careless.ok("login", token)

	for _, w := range p.addWorkers("owner", 8) {
		t.Cleanup(w.kill) // It would wait for the input that it lacks.
	}
	for _, id := range dealt {
		other.awaitJob(id, func(s jobStatus) bool { return s.Reads > 0 || strings.Contains(s.Reason, "from the blob store") })
	}
	careless.awaitJob(unopenable, func(s jobStatus) bool { return s.Reads > 0 })

	// Its 400 reads need seven of the eight owners at half the cap, and it has the data whose other copy is lost.
	sound := p.ok("submit", folderOf(t, numbered(0, 200)), "--docs-per-group", "1", "--cap", "65%", "--no-combine", "--function", lookup, "--data", weights, "--wait")
	if s := ask[jobStatus](p, "status", sound); s.Limit != s.Terms.FirstLimit() || s.LargestExposure > s.Limit {
		t.Errorf("the sound job ended at a limit of %d, where %d is usual, and an owner read %d", s.Limit, s.Terms.FirstLimit(), s.LargestExposure)
	}
	careless.awaitJob(unopenable, func(s jobStatus) bool { return strings.Contains(s.Reason, "cannot open its input") })
}
