package cli

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/customer/jobdir"
)

// jobFolders finds a customer's jobs in the profile, and shares them through deposits and logins.
type jobFolders struct {
	*session
	// finder lasts for the command, which may be given hundreds of names.
	finder *jobFinder
}

// A jobFinder has one connection, and at most one listing of the jobs.
type jobFinder struct {
	roles  []profile.Role
	client *client.Client
	jobs   []client.JobStatus
	// aliases has the further names that the jobs' folders give them. It is nil until the jobs have been listed.
	aliases map[client.JobID][]string
}

// connect returns a client in the first of the roles that has a token.
func (a *session) connect(roles ...profile.Role) (*client.Client, error) {
	token, err := a.findToken(roles...)
	if err != nil {
		return nil, err
	}
	return a.clientFor(token)
}

// A viewpoint is the role in which a command that both customers and operators have will act.
type viewpoint struct{ operator bool }

func (v *viewpoint) addTo(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&v.operator, "operator", false, "use the operator's token, which reaches every customer's jobs")
}

func (v viewpoint) roles() []profile.Role {
	if v.operator {
		return []profile.Role{profile.Operator}
	}
	return []profile.Role{profile.Customer, profile.Operator}
}

// connectToJob connects, and finds the job that an argument names.
func (a *jobFolders) connectToJob(ctx context.Context, arg string, roles ...profile.Role) (*client.Client, client.JobID, error) {
	if a.finder == nil || !slices.Equal(a.finder.roles, roles) {
		c, err := a.connect(roles...)
		if err != nil {
			return nil, client.JobID{}, err
		}
		a.finder = &jobFinder{roles: roles, client: c}
	}
	f := a.finder
	if id, err := client.ParseJobID(arg); err == nil {
		return f.client, id, nil
	}
	if f.aliases == nil {
		jobs, err := f.client.Jobs(ctx)
		if err != nil {
			return nil, client.JobID{}, err
		}
		f.jobs, f.aliases = jobs, a.aliasesOf(jobs)
	}
	id, err := matchJob(f.jobs, f.aliases, arg)
	return f.client, id, err
}

func (a *jobFolders) aliasesOf(jobs []client.JobStatus) map[client.JobID][]string {
	aliases := map[client.JobID][]string{}
	for _, j := range jobs {
		if local, err := a.openJob(j.ID); err == nil {
			aliases[j.ID] = local.Aliases()
		}
	}
	return aliases
}

const jobHelp = "JOB is a job's ID, the first 4 or more digits of it, or its name."

func matchJob(jobs []client.JobStatus, aliases map[client.JobID][]string, arg string) (id client.JobID, err error) {
	var matches []string
	for _, j := range jobs {
		if jobtext.Names(arg, j) || slices.Contains(aliases[j.ID], arg) {
			id, matches = j.ID, append(matches, j.ID.String())
		}
	}
	switch len(matches) {
	case 0:
		return id, exitErrorf(exitNotFound, "you have no job %q: `capline jobs` lists them, and it takes a name or at least %d digits of an ID", arg, jobtext.MinPrefix)
	case 1:
		return id, nil
	}
	return client.JobID{}, usageErrorf("%q could be any of %d jobs, such as %s and %s: give the ID", arg, len(matches), matches[0], matches[1])
}

// jobsRoot is the folder that has a folder for each job submitted from this profile.
func (a *jobFolders) jobsRoot() (string, error) {
	home, err := a.profile()
	return filepath.Join(home.Dir, "jobs"), err
}

// openJob reads the secret and the document IDs that this profile keeps for a job.
func (a *jobFolders) openJob(id client.JobID) (*jobdir.Job, error) {
	root, err := a.jobsRoot()
	if err != nil {
		return nil, err
	}
	return jobdir.OpenUnder(root, id)
}
