package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"kiteline.dev/kiteline/internal/node/up"
)

// This file stands in for Kubernetes. It reads what Helm has rendered, and runs each pod's command in a network namespace
// of its own, with the variables, volumes, DNS names and Services that the manifests ask for.

const helm = "../bin/tools/_helm/bin/helm"

// A manifest has the fields that we obey, of a StatefulSet, a Deployment or a Service.
type manifest struct {
	Kind     string
	Metadata struct{ Name, Namespace string }
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Metadata struct{ Labels map[string]string }
			Spec     struct{ Containers []container }
		}
		Claims []struct{ Metadata struct{ Name string } } `yaml:"volumeClaimTemplates"`
		Update struct{ Type string }                      `yaml:"updateStrategy"`

		Selector       map[string]any
		PublishUnready bool `yaml:"publishNotReadyAddresses"`
		Ports          []struct {
			TargetPort int `yaml:"targetPort"`
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		From        map[string]map[string]string `yaml:"valueFrom"`
	}
	Ports []struct {
		Name string
		Port int `yaml:"containerPort"`
	}
	Mounts    []map[string]string `yaml:"volumeMounts"`
	Readiness struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
	Lifecycle map[string]struct{ Exec struct{ Command []string } }
}

// A pod has a machine of its own: node-N, with the address 10.9.0.N, and the public one 198.51.100.N as node-N.public.test.
type pod struct {
	name    string
	of      manifest
	machine int
	cmd     *exec.Cmd
	exited  chan struct{}
	deleted bool // Services no longer send to it. kubelet.mu guards it.
}

func (p *pod) ip() string           { return fmt.Sprint("10.9.0.", p.machine) }
func (p *pod) container() container { return p.of.Spec.Template.Spec.Containers[0] }

func (p *pod) ready() (ok bool) {
	probe := p.container().Readiness.Get
	for _, port := range p.container().Ports {
		if port.Name == probe.Port {
			_, ok = tryDownload(fmt.Sprint("http://", p.ip(), ":", port.Port, probe.Path))
		}
	}
	return ok
}

func (p *pod) selectedBy(service manifest) bool {
	for label, value := range service.Spec.Selector {
		if p.of.Spec.Template.Metadata.Labels[label] != value {
			return false
		}
	}
	return len(service.Spec.Selector) > 0
}

type kubelet struct {
	t         *testing.T
	dir       string // has the logs, the volumes, and the Secret as the folder "secret"
	machines  int
	manifests []manifest

	mu   sync.Mutex
	pods []*pod // Only the test's own goroutine changes them.
}

func newKubelet(t *testing.T, dir string) *kubelet {
	needOwnNetwork(t)
	if _, err := os.Stat(helm); err != nil {
		t.Skip("`make e2e` installs Helm, if there is micromamba")
	}
	shell(t, `ip link add br0 address 02:00:00:00:00:01 type bridge; ip link set br0 up
		ip addr add 10.9.0.1/24 dev br0; ip addr add 198.51.100.1/24 dev br0`)
	check(os.WriteFile(filepath.Join(dir, "nsswitch.conf"), []byte("hosts: files\n"), 0o600))
	k := &kubelet{t: t, dir: dir, machines: 1}
	k.publish()
	t.Cleanup(func() {
		k.crash(slices.Clone(k.pods)...)
		shell(t, "ip link del br0")
	})
	return k
}

// apply renders the chart as the release "show", and starts the pods that are missing. It returns once all are ready.
func (k *kubelet) apply(values ...string) {
	k.t.Helper()
	render := exec.Command(helm, "template", "show", "../deploy/helm/kiteline", "--namespace=live", "--set", strings.Join(values, ","))
	render.Stderr, k.manifests = k.t.Output(), nil
	for documents := yaml.NewDecoder(bytes.NewReader(must(render.Output()))); ; {
		var m manifest
		if err := documents.Decode(&m); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			k.t.Fatal(err)
		}
		k.manifests = append(k.manifests, m)
	}
	for _, m := range k.manifests {
		for i := 0; i < m.Spec.Replicas && len(k.podsOf(m.Metadata.Name)) < m.Spec.Replicas; i++ {
			name := fmt.Sprint(m.Metadata.Name, "-", i)
			if m.Kind == "Deployment" {
				name = fmt.Sprintf("%s-5d4f8c7b96-%05d", m.Metadata.Name, k.machines)
			}
			if len(k.podsOf(name)) == 0 {
				k.start(name, m)
			}
		}
	}
	k.publish() // DNS learns of a pod only after it has started.
	for _, p := range k.pods {
		eventually(k.t, p.name+" to be ready", p.ready)
	}
}

// podsOf returns the pods whose names have a prefix, the oldest first.
func (k *kubelet) podsOf(prefix string) []*pod {
	return slices.DeleteFunc(slices.Clone(k.pods), func(p *pod) bool { return !strings.HasPrefix(p.name, prefix) })
}

func (k *kubelet) service(name string) manifest {
	return k.manifests[slices.IndexFunc(k.manifests, func(m manifest) bool { return m.Kind == "Service" && m.Metadata.Name == name })]
}

// command returns a pod's arguments and variables. A path in a volume is rewritten to that volume's folder.
func (k *kubelet) command(p *pod) (args, env []string) {
	fields := map[string]string{
		"metadata.name": p.name, "status.podIP": p.ip(), "status.hostIP": p.ip(), "spec.nodeName": fmt.Sprint("node-", p.machine),
	}
	var replacements []string
	for _, v := range p.container().Env {
		value := v.Value + fields[v.From["fieldRef"]["fieldPath"]]
		env, replacements = append(env, v.Name+"="+value), append(replacements, "$("+v.Name+")", value)
	}
	for _, mount := range p.container().Mounts {
		folder := fmt.Sprint("empty-", p.machine)
		if claims := p.of.Spec.Claims; len(claims) > 0 && claims[0].Metadata.Name == mount["name"] {
			folder = "claim-" + p.name
		} else if mount["name"] == "secret" {
			folder = "secret"
		}
		replacements = append(replacements, "="+mount["mountPath"], "="+filepath.Join(k.dir, folder))
	}
	for _, arg := range p.container().Args {
		args = append(args, strings.NewReplacer(replacements...).Replace(arg))
	}
	return args, env
}

func (k *kubelet) start(name string, of manifest) {
	k.machines++
	p := &pod{name: name, of: of, machine: k.machines, exited: make(chan struct{})}
	args, env := k.command(p)
	sandbox := fmt.Sprintf(`mount --bind %[1]s/hosts /etc/hosts; mount --bind %[1]s/nsswitch.conf /etc/nsswitch.conf
		ip link add eth0 type veth peer name pod%[2]d netns %[3]d; ip link set lo up; ip link set eth0 up
		ip addr add 10.9.0.%[2]d/24 dev eth0; ip addr add 198.51.100.%[2]d/24 dev eth0
		nsenter --net --target %[3]d ip link set pod%[2]d master br0 up
		exec "$@"`, k.dir, p.machine, os.Getpid())
	p.cmd = exec.Command("unshare", slices.Concat([]string{"--net", "--mount", "sh", "-ec", sandbox, "sh", kiteline}, args)...)
	log := must(os.Create(filepath.Join(k.dir, fmt.Sprint(name, "-on-", p.machine, ".log"))))
	defer log.Close()
	p.cmd.Env, p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = append(env, "PATH="+os.Getenv("PATH")), log, log, up.ChildAttributes()
	check(p.cmd.Start())
	go func() {
		_ = p.cmd.Wait()
		close(p.exited)
	}()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pods = append(k.pods, p)
}

// publish rewrites the pods' hosts file. Its length stays, so no reader finds it empty.
func (k *kubelet) publish() {
	var hosts strings.Builder
	for _, p := range k.pods {
		if name := p.of.Spec.ServiceName; name != "" && k.service(name).Spec.PublishUnready && p.selectedBy(k.service(name)) {
			fmt.Fprintf(&hosts, "%s %s.%s.%s.svc.cluster.local\n", p.ip(), p.name, name, p.of.Metadata.Namespace)
		}
	}
	var machines strings.Builder
	for n := range 64 {
		fmt.Fprintf(&machines, "198.51.100.%d node-%[1]d.public.test\n", n)
	}
	file := must(os.OpenFile(filepath.Join(k.dir, "hosts"), os.O_WRONLY|os.O_CREATE, 0o600))
	defer file.Close()
	must(fmt.Fprintf(file, "%-4095s\n", machines.String()+hosts.String()))
}

// crash takes pods' machines away, so that their addresses fall silent.
func (k *kubelet) crash(pods ...*pod) {
	for _, p := range pods {
		shell(k.t, "ip link del pod%d || true", p.machine)
		_ = p.cmd.Process.Kill()
		<-p.exited
		k.forget(p)
	}
}

func (k *kubelet) forget(gone *pod) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pods = slices.DeleteFunc(slices.Clone(k.pods), func(p *pod) bool { return p == gone })
}

// drain deletes pods, each of which must exit with 0.
func (k *kubelet) drain(pods ...*pod) {
	k.t.Helper()
	k.delete(pods...)
	for _, p := range pods {
		if !p.cmd.ProcessState.Success() {
			k.t.Errorf("%s ended with %v", p.name, p.cmd.ProcessState)
		}
	}
}

// delete takes pods out of their Services, runs their preStop hooks, sends SIGTERM, and waits until they have exited.
func (k *kubelet) delete(pods ...*pod) {
	k.t.Helper()
	for _, p := range pods {
		k.mu.Lock()
		p.deleted = true
		k.mu.Unlock()
		go func() {
			if hook := p.container().Lifecycle["preStop"].Exec.Command; hook != nil {
				_ = exec.Command(hook[0], hook[1:]...).Run()
			}
			_ = p.cmd.Process.Signal(syscall.SIGTERM)
		}()
	}
	await(k.t, "the deleted pods to exit", func() (_ any, running error) {
		for _, p := range pods {
			select {
			case <-p.exited:
				if slices.Contains(k.pods, p) {
					k.forget(p)
					k.publish()
				}
			default:
				running = errors.Join(running, errors.New(p.name+" still runs"))
			}
		}
		return nil, running
	})
}

// expose serves a Service's first port at an address. Each connection goes to the newest of its pods that is ready.
func (k *kubelet) expose(name, addr string) {
	service, listener := k.service(name), must(net.Listen("tcp", addr))
	k.t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go k.forward(client, service)
		}
	}()
}

func (k *kubelet) forward(client net.Conn, service manifest) {
	defer client.Close()
	k.mu.Lock()
	pods := slices.DeleteFunc(slices.Clone(k.pods), func(p *pod) bool { return p.deleted || !p.selectedBy(service) })
	k.mu.Unlock()
	if slices.Reverse(pods); len(pods) == 0 {
		return
	}
	chosen := pods[max(0, slices.IndexFunc(pods, (*pod).ready))] // One failed probe does not empty a Service.
	server, err := net.Dial("tcp", net.JoinHostPort(chosen.ip(), strconv.Itoa(service.Spec.Ports[0].TargetPort)))
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}
