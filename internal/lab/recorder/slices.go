//go:build linux

package main

import (
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
)

// cutSmallJobs has the cluster cut jobs of the sizes that a recording has.
func cutSmallJobs() {
	if *sliceGroups > 0 {
		_, err := api.SetSlicing.Call(bg, operator.Load().Caller(), api.Slicing{Groups: uint32(*sliceGroups), Machines: 1})
		must(err)
	}
}

func (r *run) slices() []jobdir.Slice { return (*jobdir.Job)(r.job).Slices() }

// noteSlices lets the checker make one job of what machines saw as several. It goes by the folder, since no status may ever come.
func (r *run) noteSlices() {
	var list []M
	for _, slice := range r.slices() {
		list = append(list, M{"j": short(slice.ID), "first": slice.Place.First, "groups": slice.Groups})
	}
	if len(list) > 1 {
		rec("slices", now(), M{"j": r.id, "list": list})
	}
}

// has reports whether a blob lies under the name of one of the job's slices, in one of some folders.
func (r *run) has(key string, folders ...string) bool {
	return slices.ContainsFunc(r.slices(), func(slice jobdir.Slice) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return under(key, folder+short(slice.ID)) })
	})
}

// sliceOf returns the slice that has a group.
func (r *run) sliceOf(group uint32) jobdir.Slice {
	all := r.slices()
	return all[slices.IndexFunc(all, func(slice jobdir.Slice) bool { return group < slice.Place.First+slice.Groups })]
}

// written has what the store still holds of any slice.
func (r *run) written() M {
	all := M{}
	for _, slice := range r.slices() {
		for key, write := range store.written(slice.ID.String()) {
			all[key] = write
		}
	}
	return all
}
