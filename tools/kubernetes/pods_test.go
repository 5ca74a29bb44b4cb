package kubernetes_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	core "k8s.io/api/core/v1"
)

const (
	entrypoint = "/usr/local/bin/leasekv"
	timeout    = 3 * time.Minute
)

// emulator does a kubelet's work with namespaces. The pods share a bridge in the network namespace of the
// admin pod, and a hosts file in place of DNS.
type emulator struct {
	manifests
	t                  *testing.T
	directory, network string
	pods               map[string]*pod
	addressCount       int
	// ignoresGroupPolicy changes all files at each mount, as some storage drivers do.
	ignoresGroupPolicy bool
}

type pod struct {
	address, network string
	process          *exec.Cmd
}

func (e *emulator) runScript(format string, arguments ...any) string {
	e.t.Helper()
	command := exec.Command("bash", "-euc", fmt.Sprintf(format, arguments...))
	command.Dir, command.Env = e.directory, append(os.Environ(), "PATH="+e.directory+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(e.t, err, "%s\n%s", command, output)
	return string(output)
}

func findSubmatch(t *testing.T, pattern, text string) string {
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	require.NotNil(t, match, pattern)
	return match[1]
}

// newEmulator builds the binary with the command of the Dockerfile, from the files that .dockerignore admits.
func newEmulator(t *testing.T) *emulator {
	e := &emulator{manifests: decodeManifests(t), t: t, directory: t.TempDir(), network: fmt.Sprint("leasekv-", os.Getpid()), pods: map[string]*pod{}, addressCount: 1}
	if output, err := exec.Command("ip", "netns", "add", e.network).CombinedOutput(); err != nil {
		t.Skipf("network namespaces need root and iproute2: %v: %s", err, output)
	}
	t.Cleanup(func() {
		for name := range e.pods {
			_ = e.deletePod(name, syscall.SIGKILL)
		}
		e.runScript("ip netns delete %s", e.network)
	})
	e.runScript("ip -n %s -batch - <<<$'link add pods type bridge\naddress add 192.0.2.1/24 dev pods\nlink set pods up'", e.network)
	dockerfile := readFile(t, "Dockerfile")
	require.Contains(t, dockerfile, fmt.Sprintf("ENTRYPOINT [%q]", entrypoint))
	sourceDirectory, err := filepath.Abs(rootDirectory)
	require.NoError(t, err)
	build := strings.Replace(findSubmatch(t, `RUN (.*go build.*)`, dockerfile), "/out", e.directory, 1)
	e.runScript("mkdir context; (cd %q; cp -r $(sed -n 's/^!//p' .dockerignore) ~-/context); cd context; VERSION=0.0.0; %s", sourceDirectory, build)
	return e
}

// prepareVolume returns the directory of a volume. The files of a ConfigMap or a Secret are those that the manual names.
func (e *emulator) prepareVolume(podName string, spec core.PodSpec, volumeName string) string {
	path := filepath.Join(e.directory, "volumes", podName, volumeName)
	e.runScript("mkdir -p %q", path)
	for _, volume := range spec.Volumes {
		object, mode := "", core.ConfigMapVolumeSourceDefaultMode
		if volume.ConfigMap != nil {
			object = "configmap " + volume.ConfigMap.Name
		} else if volume.Secret != nil {
			object, mode = "secret generic "+volume.Secret.SecretName, *volume.Secret.DefaultMode
		}
		if volume.Name == volumeName && object != "" {
			e.runScript("install -m %o %s %q", mode, findSubmatch(e.t, "create "+object+` --from-file=(\S+)`, readFile(e.t, "docs/kubernetes.md")), path)
		}
	}
	e.applyGroup(path, spec.SecurityContext)
	return path
}

// applyGroup follows the kubelet: OnRootMismatch skips a volume whose root has the group, the mode 0770 and the setgid bit.
func (e *emulator) applyGroup(path string, context *core.PodSecurityContext) {
	const requiredMode = os.ModeSetgid | 0o770
	root, err := os.Stat(path)
	require.NoError(e.t, err)
	if policy := context.FSGroupChangePolicy; policy == nil || *policy != core.FSGroupChangeOnRootMismatch || e.ignoresGroupPolicy ||
		root.Mode()&requiredMode != requiredMode || int64(root.Sys().(*syscall.Stat_t).Gid) != *context.FSGroup {
		e.runScript("chgrp -R %d %q; chmod -R ug+rwX %[2]q; find %[2]q -type d -exec chmod g+s {} +", *context.FSGroup, path)
	}
}

// newContainer returns a command that runs leasekv as process 1, in a root directory that its user cannot write.
func (e *emulator) newContainer(name, network string, spec core.PodSpec, arguments []string) *exec.Cmd {
	container, root := spec.Containers[0], filepath.Join(e.directory, "roots", name)
	script := fmt.Sprintf(`root=%q; mkdir -p "$root"/{etc,proc,dev/shm}; touch "$root"/{etc/hosts,dev/null}; install -D leasekv "$root"%s
		mount --bind hosts "$root"/etc/hosts; mount --bind /dev/null "$root"/dev/null
		mount -t proc proc "$root"/proc; mount -t tmpfs -o size=64m shm "$root"/dev/shm`, root, entrypoint)
	for _, mount := range container.VolumeMounts {
		mode := map[bool]string{false: "rw", true: "ro"}[mount.ReadOnly]
		volume := e.prepareVolume(name, spec, mount.Name)
		if mount.Name == "config" { // It encloses the mount point of the Secret.
			e.runScript("mkdir -p %q/security", volume)
		}
		script += fmt.Sprintf("\nmkdir -p \"$root\"%[2]s; mount --bind -o %[3]s %[1]q \"$root\"%[2]s", volume, mount.MountPath, mode)
	}
	script += fmt.Sprintf("\nexec nsenter --net=/run/netns/%s unshare --root=\"$root\" --wd=%s --setuid=%d --setgid=%d \"$0\" \"$@\"",
		network, cmp.Or(container.WorkingDir, "/"), *spec.SecurityContext.RunAsUser, *spec.SecurityContext.RunAsGroup)
	command := exec.Command("bash", append([]string{"-euc", script, entrypoint}, arguments...)...)
	command.Dir, command.SysProcAttr = e.directory, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	return command
}

// createPod starts a pod of the StatefulSet at an address that no pod has had.
func (e *emulator) createPod(name string) {
	e.addressCount++
	p := &pod{address: fmt.Sprint("192.0.2.", e.addressCount), network: fmt.Sprint(e.network, "-", e.addressCount)}
	e.runScript(`ip netns add %[2]s; ip -n %[1]s link add pod%[3]d up master pods type veth peer name eth0 netns %[2]s
		ip -n %[2]s address add %[4]s/24 dev eth0; ip -n %[2]s link set eth0 up; ip -n %[2]s link set lo up`, e.network, p.network, e.addressCount, p.address)
	spec := e.set.Spec.Template.Spec
	arguments := slices.Clone(spec.Containers[0].Args)
	for _, variable := range spec.Containers[0].Env {
		require.Equal(e.t, "metadata.name", variable.ValueFrom.FieldRef.FieldPath)
		for index := range arguments {
			arguments[index] = strings.ReplaceAll(arguments[index], "$("+variable.Name+")", name)
		}
	}
	p.process = e.newContainer(name, p.network, spec, arguments)
	p.process.Stderr = e.t.Output()
	e.pods[name] = p
	var hosts []byte
	for name, p := range e.pods {
		hosts = fmt.Appendf(hosts, "%s %s.%s %[3]s\n", p.address, name, e.getServiceHost())
	}
	require.NoError(e.t, os.WriteFile(filepath.Join(e.directory, "hosts"), hosts, 0o644))
	require.NoError(e.t, p.process.Start())
}

// deletePod returns the exit status of the container, which it kills at the end of the grace period.
func (e *emulator) deletePod(name string, signal syscall.Signal) error {
	p := e.pods[name]
	delete(e.pods, name)
	defer e.runScript("ip netns delete %s", p.network)
	gracePeriod := time.Duration(*e.set.Spec.Template.Spec.TerminationGracePeriodSeconds) * time.Second
	defer time.AfterFunc(gracePeriod, func() { _ = p.process.Process.Kill() }).Stop()
	_ = p.process.Process.Signal(signal) // Wait reports an earlier exit.
	return p.process.Wait()
}

func (e *emulator) getServiceHost() string { return e.service.Name + ".leasekv.svc.cluster.local" }

func (e *emulator) findPort(name string) int32 {
	ports := e.set.Spec.Template.Spec.Containers[0].Ports
	return ports[slices.IndexFunc(ports, func(port core.ContainerPort) bool { return port.Name == name })].ContainerPort
}

// passesProbe uses the pod's address and does not verify its certificate, like the kubelet.
func (e *emulator) passesProbe(p *pod, probe *core.Probe) bool {
	url := fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, p.address, e.findPort(probe.HTTPGet.Port.StrVal), probe.HTTPGet.Path)
	return exec.Command("ip", "netns", "exec", e.network, "curl", "--fail", "--insecure", "--noproxy", "*", "--max-time", fmt.Sprint(probe.TimeoutSeconds), url).Run() == nil
}

func (e *emulator) waitForProbe(probe *core.Probe) {
	e.t.Helper()
	for name, p := range e.pods {
		require.Eventually(e.t, func() bool { return e.passesProbe(p, probe) }, timeout, 100*time.Millisecond, "%s of %s", probe.HTTPGet.Path, name)
	}
}

// startAdminPod runs the pod's shell command on this host, because the emulated image has no shell.
func (e *emulator) startAdminPod() {
	getVolume := func(name string) string { return e.prepareVolume(e.admin.Name, e.admin.Spec, name) }
	replacer := strings.NewReplacer("/etc/leasekv/security", getVolume("security"), "/etc/leasekv", getVolume("config"), "exec sleep infinity", "true")
	e.runScript("cd %q; (%s); chown -R %d ./*", getVolume("home"), replacer.Replace(e.admin.Spec.Containers[0].Command[2]), *e.admin.Spec.SecurityContext.RunAsUser)
}

// waitForReply sends command to the gateway of each pod, as the user payments, until it gets the expected reply.
func (e *emulator) waitForReply(command, expected string) {
	e.t.Helper()
	for _, p := range e.pods {
		require.EventuallyWithT(e.t, func(t *assert.CollectT) {
			assert.Equal(t, expected, strings.TrimSpace(e.runScript(`REDISCLI_AUTH=$(cat volumes/%s/home/security/payments.secret) ip netns exec %s \
				redis-cli --csv -h %s -p %d --tls --cacert security/ca.pem --user payments %s || true`, e.admin.Name, e.network, p.address, e.findPort("gateway"), command)))
		}, timeout, 100*time.Millisecond)
	}
}

func (e *emulator) runAdminCommand(arguments string) string {
	e.t.Helper()
	output, err := e.newContainer(e.admin.Name, e.network, e.admin.Spec, strings.Fields(arguments)).CombinedOutput()
	require.NoError(e.t, err, "leasekv %s: %s", arguments, output)
	return string(output)
}
