package remote

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/bounded"
	"splay/internal/base/units"
	"splay/internal/base/yamlfile"
)

// jobFile is a job as a person writes it, in YAML or JSON or as flags.
type jobFile struct {
	Name     string  `yaml:"name"`
	GPUs     *uint32 `yaml:"gpus"`
	Priority int32   `yaml:"priority"`
	Command  command `yaml:"command"`
	Env      pairs   `yaml:"env"`
	Dir      string  `yaml:"dir"`
	Log      string  `yaml:"log"`
	Time     string  `yaml:"time"`
	Retries  uint32  `yaml:"retries"`
	Spares   uint32  `yaml:"spares"`
	Labels   pairs   `yaml:"labels"`
	Array    string  `yaml:"array"`

	MPI bool `yaml:"mpi"`

	Image   string `yaml:"image"`
	Mounts  texts  `yaml:"mounts"`
	Secrets texts  `yaml:"secrets"`

	After texts  `yaml:"after"`
	Begin string `yaml:"begin"`
	Hold  bool   `yaml:"hold"`

	Nodes uint32  `yaml:"nodes"`
	Split bool    `yaml:"split"`
	Model string  `yaml:"model"`
	CPUs  float64 `yaml:"cpus"`
	Mem   string  `yaml:"mem"`

	NodeList nodeList `yaml:"nodelist"`
	Exclude  nodeList `yaml:"exclude"`
	Within   string   `yaml:"within"`
	Segment  uint32   `yaml:"segment"`

	PowerPriority int32  `yaml:"power_priority"`
	Preemptible   bool   `yaml:"preemptible"`
	Project       string `yaml:"project"`
	Protected     bool   `yaml:"protected"`
	PowerLevel    string `yaml:"power_level"`
	Grace         string `yaml:"grace"`
	RequeueAfter  string `yaml:"requeue_after"`

	StallAfter string `yaml:"stall_after"`
	Signal     string `yaml:"signal"`
	OnLimit    string `yaml:"on_limit"`

	// These describe a simulated job.
	Work   string  `yaml:"work"`
	Period string  `yaml:"period"`
	Duty   float64 `yaml:"duty"`
}

var tiers = map[string]pb.Tier{"nvlink": pb.Tier_TIER_NVLINK, "leaf": pb.Tier_TIER_LEAF}

// command is a list of words, or one string for the shell.
type command []string

// UnmarshalYAML keeps each word as it was written, so that 1e-3 and null stay text.
func (c *command) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*c = command{"/bin/sh", "-c", node.Value}
		return nil
	}
	if node.Kind != yaml.SequenceNode {
		return errors.New("give a list of words, or one string for the shell")
	}
	for i, word := range node.Content {
		if word.Kind == yaml.AliasNode {
			word = word.Alias
		}
		if word.Kind != yaml.ScalarNode {
			return fmt.Errorf("word %d is not text; put it in quotes", i+1)
		}
		*c = append(*c, word.Value)
	}
	return nil
}

// texts is one text, or a list of them.
type texts []string

// UnmarshalYAML refuses an empty item, which the library would leave out. A job would then not wait for it.
func (t *texts) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*t = texts{node.Value}
		return nil
	}
	for i, item := range node.Content {
		if item.ShortTag() == "!!null" {
			return fmt.Errorf("item %d is empty", i+1)
		}
	}
	return node.Load((*[]string)(t))
}

// nodeList is names with commas between them, or a list of those.
type nodeList string

func (l *nodeList) UnmarshalYAML(node *yaml.Node) error {
	var names texts
	err := names.UnmarshalYAML(node)
	*l = nodeList(strings.Join(names, ","))
	return err
}

// pairs is names, each with its text.
type pairs map[string]string

// UnmarshalYAML refuses a value such as NULL or ~, which the library would make empty.
func (p *pairs) UnmarshalYAML(node *yaml.Node) error {
	var values map[string]yaml.Node
	if node.Load(&values) == nil {
		for _, name := range slices.Sorted(maps.Keys(values)) {
			value := values[name]
			if text := cmp.Or(value.Alias, &value).Value; value.ShortTag() == "!!null" && text != "" {
				return fmt.Errorf("the value of %s is %s, which is not text; put it in quotes", name, text)
			}
		}
	}
	return node.Load((*map[string]string)(p))
}

// readJobFile reads the file at path, or stdin if that is "-". A relative dir
// in a file is relative to the file.
func readJobFile(path string, stdin io.Reader) (job jobFile, err error) {
	data, name, err := readInput(path, stdin, bounded.Small)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return job, fmt.Errorf("%s: no such job file; to run a command, put it after --", path)
	case err != nil:
		return job, err
	case len(batchOptions(data)) > 0:
		return job, batchRefusal(name, batchOptions(data))
	case bytes.HasPrefix(data, []byte("#!")):
		return job, fmt.Errorf("%s: is a script, not a job file; to run it, put it after --gpus N --", name)
	}
	// An empty set of variables or labels loses nothing.
	format := yamlfile.Options{MayBeEmpty: []string{"env", "labels"}, Verbatim: []string{"command"}, Unquote: true}
	if err := format.Decode(data, &job); err != nil {
		return job, fmt.Errorf("%s: %w", name, err)
	}
	job.Dir, err = expandVariables(job.Dir, "--dir")
	if err != nil {
		return job, fmt.Errorf("%s: dir: %w", name, err)
	}
	job.Log, err = expandVariables(job.Log, "--log")
	if err != nil {
		return job, fmt.Errorf("%s: log: %w", name, err)
	}
	if job.Dir != "" && !filepath.IsAbs(job.Dir) && !inHome(job.Dir) {
		beside, _ := filepath.Split(path)
		job.Dir = beside + job.Dir // Join would take ".." out as text
	}
	return job, nil
}

// expandVariables replaces $NAME and ${NAME} in a path, as the shell would have in its flag.
func expandVariables(path, flag string) (expanded string, err error) {
	expanded = os.Expand(path, func(name string) string {
		value := os.Getenv(name)
		if value == "" {
			err = fmt.Errorf("$%.64s is not set here; if the path has that name, give it with %s", name, flag)
		}
		return value
	})
	return expanded, err
}

// inHome reports whether a directory begins with a ~ that no shell has replaced.
func inHome(dir string) bool { return strings.HasPrefix(dir+"/", "~/") }

// request returns the job, or the array of them.
func (j *jobFile) request() (request *pb.SubmitRequest, err error) {
	request = &pb.SubmitRequest{}
	if request.Spec, err = j.spec(); err != nil {
		return nil, err
	}
	if request.Spec.MemoryBytes, err = parseBytes(j.Mem); err != nil {
		return nil, fmt.Errorf("mem: %w", err)
	}
	request.Spec.PowerLevelW, err = parsePowerLevel(j.PowerLevel)
	if err != nil {
		return nil, fmt.Errorf("power_level: %w", err)
	}
	if request.Array, err = parseArray(j.Array); err != nil {
		return nil, fmt.Errorf("array: %w", err)
	}
	if err := j.notice(request.GetSpec()); err != nil {
		return nil, err
	}
	return request, j.conditions(request.GetSpec())
}

func (j *jobFile) spec() (*pb.JobSpec, error) {
	spec := &pb.JobSpec{
		Name: j.Name, Priority: j.Priority, Command: j.Command, Env: j.Env, Log: j.Log, Retries: j.Retries, Spares: j.Spares, Labels: j.Labels,
		Nodes: j.Nodes, Split: j.Split, Model: j.Model, Cpus: j.CPUs, PowerPriority: j.PowerPriority, Preemptible: j.Preemptible, Protected: j.Protected,
		Project: j.Project,
		Mpi:     j.MPI,
		Image:   j.Image, Mounts: j.Mounts, Secrets: j.Secrets,
		Nodelist: string(j.NodeList), Exclude: string(j.Exclude), Within: tiers[j.Within], Segment: j.Segment,
	}
	if j.GPUs == nil || *j.GPUs == 0 && len(j.Command) == 0 {
		return nil, errors.New("gpus: say how many accelerators the job needs, as in --gpus 8, or --gpus 0 for a command that needs none")
	}
	spec.Gpus = *j.GPUs
	if j.Within != "" && spec.GetWithin() == pb.Tier_TIER_UNSPECIFIED {
		return nil, fmt.Errorf("within: %.32q is neither nvlink nor leaf", j.Within)
	}
	simulated := &pb.Simulated{Duty: j.Duty}
	for _, span := range []struct {
		name, text string
		parse      func(string) (time.Duration, error)
		into       *float64
	}{
		{"time", j.Time, parseTimeLimit, &spec.TimeLimitS},
		{"grace", j.Grace, parseGrace, &spec.GraceS},
		{"requeue_after", j.RequeueAfter, parseNonZero, &spec.RequeueAfterS},
		{"stall_after", j.StallAfter, parseNonZero, &spec.StallAfterS},
		{"work", j.Work, parseNonZero, &simulated.WorkS},
		{"period", j.Period, parseNonZero, &simulated.PeriodS},
	} {
		if span.text == "" {
			continue
		}
		d, err := span.parse(span.text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", span.name, err)
		}
		*span.into = d.Seconds()
	}
	if j.Work != "" || j.Period != "" || j.Duty != 0 {
		spec.Simulated = simulated
	} else if len(j.Command) == 0 {
		return nil, errors.New("command: give one after --, or describe a simulated job, as in --work 30s")
	}
	var err error
	imagesOwn := j.Image != "" && j.Dir == ""
	if len(j.Command) > 0 && !imagesOwn {
		spec.Dir, err = client.AbsoluteDir(j.Dir)
	}
	return spec, err
}

// The API takes a span of 0 for one that was left out, so none that was given may be sent as that.

// parsePowerLevel returns 0, which is the peak, only for a level that was left out.
func parsePowerLevel(text string) (float64, error) {
	if text == "" {
		return 0, nil
	}
	watts, err := units.ParseWatts(text)
	if err == nil && watts == 0 {
		return 0, errors.New("it must be over 0 W; leave it out for the accelerators' peak")
	}
	return watts, err
}

// parseGrace makes a grace period of 0 the shortest that there is.
func parseGrace(text string) (time.Duration, error) {
	span, err := units.ParseSpan(text)
	return max(span, time.Millisecond), err
}

func parseNonZero(text string) (time.Duration, error) {
	span, err := units.ParseSpan(text)
	if err == nil && span == 0 {
		err = errors.New("must be over 0; leave it out for the default")
	}
	return span, err
}
