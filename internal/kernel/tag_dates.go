package kernel

import (
	"maps"

	"capline/internal/base/image"
	"capline/internal/base/sparse"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// tagDates is a job's [job.TagDates]. Without it a merge could not tell whether a key left while a part of the owner lacked a tag.
// It is empty, and costs a grant nothing, until an enrollment loses one.
type tagDates struct {
	losses        uint32
	lost, lastKey sparse.Table[ident.Enrollment]
}

func (d *tagDates) visit(im *image.Image) {
	image.Int(im, &d.losses)
	d.lost.Visit(im)
	d.lastKey.Visit(im)
}

// noteLoss follows an enrollment's loss of a required tag. One that comes before every key needs no date.
func (j *Job) noteLoss(e ident.Enrollment) {
	if j.counts.Grants > 0 {
		j.dates.losses++
		j.dates.lost.Set(e, j.dates.losses)
	}
}

// noteKey counts a key that is sent again too, since the first may never have arrived.
func (j *Job) noteKey(e ident.Enrollment) {
	if j.dates.losses > 0 {
		j.dates.lastKey.Set(e, j.dates.losses)
	}
}

// dateKeptTags takes the job's end for everybody's loss, since an archive does not know the fleet's tags.
func (j *Job) dateKeptTags() {
	for e := 0; j.dates.losses > 0 && e < len(j.shard.tags); e++ {
		if j.shard.tags[e].HasAll(j.terms().Readers.Require) {
			j.noteLoss(ident.Enrollment(e))
		}
	}
}

// TagDates is for a job that has ended.
func (j *Job) TagDates() job.TagDates {
	return job.TagDates{Lost: maps.Collect(j.dates.lost.All()), LastKey: maps.Collect(j.dates.lastKey.All())}
}

// tagsOfOwner returns the tags by which the job judges a merge that leaves some enrollments these in common.
func (j *Job) tagsOfOwner(members []ident.Enrollment, common job.Tags) job.Tags {
	dates := job.TagDates{Lost: map[ident.Enrollment]uint32{}, LastKey: map[ident.Enrollment]uint32{}}
	for i := 0; j.dates.losses > 0 && i < len(members); i++ {
		e := members[i]
		if dates.Lost[e], dates.LastKey[e] = j.dates.lost.Get(e), j.dates.lastKey.Get(e); j.ended == 0 && j.shard.tagsOf(e).HasAll(j.terms().Readers.Require) {
			dates.Lost[e] = j.dates.losses + 1
		}
	}
	return dates.TagsOf(members, common, j.terms().Readers)
}
