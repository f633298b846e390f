package ledger_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/childtest"
	"capline/internal/lab/porttest"
	"capline/internal/ledger/setup"
)

func get(addr, path string) (status int, body string) {
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestUpCarriesOnFromItsFolderAndItsServersEndWithIt(t *testing.T) {
	// Ports that the cluster picked could go to another test while it is stopped.
	dir, addrs := t.TempDir(), porttest.Clusters.Addrs(t, 5)
	check(t, setup.Init(localcluster.Home(dir), setup.Plan{Ledgers: addrs[:3], Placers: addrs[3:], Blobs: filepath.Join(dir, "blobs")}))
	r := newRig(t, localcluster.Options{Dir: dir})
	invite(t, r.operator, 3)
	if out, code := r.try("up", "--dir", dir); code == 0 || !strings.Contains(out, "may be running already") {
		t.Fatalf("a second cluster on the same folder exits with %d:\n%s", code, out)
	}
	r.Stop()

	up := childtest.Command(t.Context(), r.binary, "up", "--dir", dir, "--home", t.TempDir(), "--json")
	out, err := up.StdoutPipe()
	check(t, err)
	check(t, up.Start())
	var started struct{ Servers []struct{ Addr string } }
	check(t, json.NewDecoder(out).Decode(&started))
	if owners, err := r.operator.Accounts(t.Context(), client.Owner); len(owners) != 3 || len(started.Servers) != 5 {
		t.Errorf("there are %d owners and %d servers: %v", len(owners), len(started.Servers), err)
	}
	check(t, up.Process.Kill())
	_ = up.Wait()
	for _, server := range started.Servers {
		r.await(server.Addr+" to close", func() bool {
			conn, err := net.Dial("tcp", server.Addr)
			return err != nil || conn.Close() != nil
		})
	}
}

func TestFiveReplicasRunAJobOnS3(t *testing.T) {
	r := newSerialRig(t, localcluster.Options{Ledgers: 5, Replicas: 5, Blobs: blobtest.SeaweedFS(t)})
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	r.await("the job to move to the store", func() bool {
		status, err := r.customer.Status(t.Context(), job.ID())
		return err == nil && status.Archived
	})
	if results, err := r.results(t.Context(), job); len(results) != rigGroups {
		t.Errorf("the archive has %d results: %v", len(results), err)
	}
}

func TestNoKeyLeavesWhileTheBlobStoreIsDown(t *testing.T) {
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	for _, a := range r.agents {
		a.Pause()
	}
	job, err := r.submit(t.Context())
	check(t, err)
	r.await("the job to have its owners", func() bool {
		status, err := r.customer.Status(t.Context(), job.ID())
		return err == nil && status.State == client.Running
	})
	blobtest.Displace(t, blobs, blobs+"-away")
	for _, p := range r.Ledgers {
		r.await("the ledgers to notice", func() bool {
			_, metrics := get(p.MetricsAddr, "/metrics")
			return strings.Contains(metrics, "\ncapline_ledger_blob_store_up 0")
		})
	}
	for _, a := range r.agents {
		a.Resume()
	}
	if out, code := r.try("cluster", "status", "--config", r.Ledgers[0].Config, "--wait", "1s"); code != 1 || !strings.Contains(out, "cannot use the blob store") {
		t.Errorf("the exit code is %d, after:\n%s", code, out)
	}
	if seen := r.keysSeen(job.ID()); seen > 0 {
		t.Errorf("%d keys left", seen)
	}

	check(t, blobtest.Exchange(blobs, blobs+"-away"))
	if status, err := r.customer.Wait(t.Context(), job.ID()); status.State != client.Finished {
		t.Errorf("the job is %s: %v", status.State, err)
	}
}

func TestReadinessFollowsTheQuorumAndLogsHoldNoSecret(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	_, err := r.runJob()
	check(t, err)
	alone := r.Ledgers[0]
	if status, body := get(alone.MetricsAddr, "/readyz"); status != http.StatusOK {
		t.Errorf("a whole cluster's ledger says %d %s", status, body)
	}
	r.Ledgers[1].Kill()
	r.Ledgers[2].Kill()
	r.await("the ledger that is left to be unready", func() bool {
		status, _ := get(alone.MetricsAddr, "/readyz")
		return status == http.StatusServiceUnavailable
	})
	if status, _ := get(alone.MetricsAddr, "/healthz"); status != http.StatusOK {
		t.Errorf("it is alive, and says %d", status)
	}

	var secrets struct {
		Cluster string `json:"cluster_secret"`
		Token   string `json:"token"`
	}
	for _, p := range []*localcluster.Process{alone, r.Placers[0]} {
		text, err := os.ReadFile(p.Config)
		check(t, err)
		check(t, json.Unmarshal(text, &secrets))
	}
	for _, p := range r.Processes() {
		log, err := os.ReadFile(p.LogPath)
		check(t, err)
		if slices.ContainsFunc([]string{secrets.Cluster, secrets.Token, r.OperatorToken, r.CustomerToken}, func(secret string) bool {
			return strings.Contains(string(log), secret)
		}) {
			t.Errorf("%s logs a secret", p.Name)
		}
	}
}
