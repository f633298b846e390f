package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// A stopped cluster holds no guards, but its configs and tokens still name its ports. So each port has a link to
// the folder of the cluster that took it last, and counts as claimed until that folder is removed.

func claimPath(port int) string {
	return filepath.Join(os.TempDir(), fmt.Sprint("capline-ports-", os.Getuid()), strconv.Itoa(port))
}

func isClaimed(port int) bool {
	_, err := os.Stat(claimPath(port))
	return err == nil
}

func claim(port int, folder string) error {
	target, err := filepath.Abs(folder)
	if err != nil {
		return err
	}
	link := claimPath(port)
	if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
		return err
	}
	_ = os.Remove(link) // If an earlier link stays, the next call fails.
	return os.Symlink(target, link)
}
