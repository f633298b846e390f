// Package cgroup finds the control groups whose limits bind this process.
package cgroup

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Folders lists those of the process's cgroup and of all above it, in the unified hierarchy and in any older one that has the controller.
func Folders(procRoot, controller string) (folders []string, _ error) {
	proc, err := procfs.NewFS(procRoot)
	if err != nil {
		return nil, err
	}
	self, err := proc.Self()
	if err != nil {
		return nil, err
	}
	cgroups, err := self.Cgroups()
	if err != nil {
		return nil, err
	}
	mounts, err := self.MountInfo()
	for _, mount := range mounts {
		_, controls := mount.SuperOptions[controller]
		for _, cgroup := range cgroups {
			isUnified := mount.FSType == "cgroup2" && cgroup.HierarchyID == 0
			isOlder := mount.FSType == "cgroup" && controls && slices.Contains(cgroup.Controllers, controller)
			below, err := filepath.Rel(mount.Root, cgroup.Path)
			if !isUnified && !isOlder || err != nil || !filepath.IsLocal(below) {
				continue
			}
			for ; below != "."; below = filepath.Dir(below) {
				folders = append(folders, filepath.Join(mount.MountPoint, below))
			}
			folders = append(folders, mount.MountPoint)
		}
	}
	return folders, err
}

// Number reads one of a cgroup's figures. There is none if it says "max", or lacks the controller.
func Number(folder, name string) (_ uint64, found bool) {
	text, _ := os.ReadFile(filepath.Join(folder, name))
	number, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	return number, err == nil
}
