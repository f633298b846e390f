// Package blobtest runs a real S3-compatible store for tests.
package blobtest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/base/blob"
	"capline/internal/lab/childtest"
	"capline/internal/lab/long"
	"capline/internal/lab/porttest"
)

const (
	bucket    = "capline"
	accessKey = "test-access-key"
	secretKey = "test-secret-key"
	startWait = 90 * time.Second
)

// SeaweedFS starts a SeaweedFS server on loopback for the length of the test,
// and returns the location of an empty bucket for blob.Open. It puts the
// credentials in the environment, so the test cannot be parallel.
//
// Without weed on the PATH the test is skipped, or fails if
// CAPLINE_REQUIRE_TOOLS is 1.
func SeaweedFS(t testing.TB) string {
	t.Helper()
	long.Test(t)
	if _, err := exec.LookPath("weed"); err != nil {
		if os.Getenv("CAPLINE_REQUIRE_TOOLS") == "1" {
			t.Fatalf("SeaweedFS is required: %v", err)
		}
		t.Skip("SeaweedFS (weed) is not installed")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")

	dir := t.TempDir()
	endpoint := start(t, dir)
	location := "s3://" + bucket + "?endpoint=http://" + endpoint
	for deadline := time.Now().Add(startWait); ; time.Sleep(100 * time.Millisecond) {
		err := prepare(t, endpoint, location)
		if err == nil {
			return location
		}
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(filepath.Join(dir, "log"))
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, log[max(len(log)-4096, 0):])
		}
	}
}

// start returns the address of the server's S3 port.
func start(t testing.TB, dir string) (endpoint string) {
	args := []string{
		"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-s3.port.iceberg=0", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=64",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	flags := strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")
	// weed names sockets in /tmp after its ports, and tests in other network namespaces see those but not the guards.
	first := porttest.Stores.Reserve(t, rand.IntN(porttest.Stores.Blocks), len(flags))
	for i, flag := range flags {
		args = append(args, fmt.Sprintf("-%s=%d", flag, first+i))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	server := childtest.Command(context.Background(), "weed", args...)
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	if err = errors.Join(err, server.Start(), log.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		for i, flag := range flags {
			if part, ok := strings.CutSuffix(flag, ".port.grpc"); ok {
				_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, first+i))
			}
		}
	})
	return porttest.Loopback(first)
}

// prepare makes the bucket and proves it writable. The S3 port opens before there
// is a volume to write to, and the second write stalls until 15 s after start.
func prepare(t testing.TB, endpoint, location string) error {
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1})
	if err != nil {
		return err
	}
	if exists, _ := client.BucketExists(t.Context(), bucket); !exists {
		if err := client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}); err != nil {
			return err
		}
	}
	store, err := blob.Open(location)
	if err != nil {
		return err
	}
	for range 2 {
		if err := store.Put(t.Context(), "ready", strings.NewReader("x"), 1); err != nil {
			return err
		}
	}
	return store.Delete(t.Context(), "ready")
}
