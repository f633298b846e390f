package backup

// keptRegister comes after the shards are loaded. A cluster that has only just been founded has had nothing to save.
func (r *restorer) keptRegister() bool {
	return r.upgraded && (r.directory.LastSaved() > 0 || r.directory.HasBegun() || r.directory.Version() == 0)
}

// caveats says what could not be read, or the release that took the backup never recorded, and what the operator must do about that.
func (r *restorer) caveats() []string {
	caveats := r.unread
	if !r.keptRegister() {
		caveats = append(caveats, "A ledger still ran the first release, which saved no decision outside its backups. "+
			"Unless it was upgraded since, check those made after this one before customers submit, and repeat any that are missing.")
	}
	if !r.directory.HasBegun() && !r.directory.Closed() && r.directory.Enrollments() > 0 {
		caveats = append(caveats, "The backup is of release 7781b03 or earlier, which saved who was away only in its backups. "+
			"Unless it was upgraded since, owners who joined or came back later count only once their machines connect. "+
			"Wait for those in `capline owners list` before customers submit, or a job may get a higher limit, within its cap.")
	}
	return caveats
}
