package podnotes

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	listers "k8s.io/client-go/listers/core/v1"
	"k8s.io/client-go/tools/cache"
	podresources "k8s.io/kubelet/pkg/apis/podresources/v1"

	"splay/internal/daemon/adopt"
	"splay/kubernetes/internal/gang"
)

type kubelet struct {
	podresources.PodResourcesListerClient
	pods []*podresources.PodResources
	err  error
}

func (k *kubelet) List(context.Context, *podresources.ListPodResourcesRequest, ...grpc.CallOption) (*podresources.ListPodResourcesResponse, error) {
	return &podresources.ListPodResourcesResponse{PodResources: k.pods}, k.err
}

func TestTheAgentReadsTheGangsThatThePodsMake(t *testing.T) {
	k, pods, dir := new(kubelet), cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil), t.TempDir()
	add := func(name, resource, device string, edit func(*corev1.Pod)) {
		pod := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "ada", Name: name, UID: types.UID(name)}}
		if edit(pod); pods.Add(pod) != nil {
			t.Fatal(name)
		}
		k.pods = append(k.pods, &podresources.PodResources{Namespace: "ada", Name: name, Containers: []*podresources.ContainerResources{
			{Devices: []*podresources.ContainerDevices{{ResourceName: resource, DeviceIds: []string{device}}}},
		}})
	}
	admitted := func(pod *corev1.Pod) {
		pod.Annotations = map[string]string{gang.Checks.ID: "g", gang.Checks.Name: "job", gang.Checks.Pods: "4", "splay/name": "a\nuser=bob"}
		pod.Spec.PriorityClassName = "urgent"
	}
	add("own", "gpu", "G", func(pod *corev1.Pod) {
		pod.Annotations = map[string]string{gang.Checks.ID: "w", gang.Checks.Name: "job", gang.Checks.Pods: "4", "splay/gang": "mine", "splay/pods": "9"}
	})
	add("g-0", "gpu", "A", admitted)
	add("g-1", "gpu", "B::3", admitted)
	add("j-0", "gpu", "C", func(pod *corev1.Pod) {
		pod.OwnerReferences = []metav1.OwnerReference{{Kind: "PyTorchJob", Name: "j", UID: "j", Controller: new(true)}}
	})
	add("lone", "gpu", "D", func(*corev1.Pod) {})
	add("ended", "gpu", "E", func(pod *corev1.Pod) { pod.Status.Phase = corev1.PodSucceeded })
	add("network", "nic", "E", func(*corev1.Pod) {})
	if err := os.WriteFile(filepath.Join(dir, "slurm-1.job"), []byte("gang=slurm\nuser=eve\ngpus=F"), 0o600); err != nil {
		t.Fatal(err)
	}

	w := Writer{Kubelet: k, Pods: listers.NewPodLister(pods), Dir: dir, Resource: "gpu", Priorities: map[string]int{"urgent": 7}}
	want := []adopt.Work{
		{Gang: "kubernetes/ada/g", Name: "a user=bob", User: "ada", Project: "ada", Priority: 7, Slots: 0b11, Members: 2, Total: 4},
		{Gang: "kubernetes/ada/j", Name: "j", User: "ada", Project: "ada", Slots: 0b100, Members: 1},
		{Gang: "kubernetes/ada/lone", Name: "lone", User: "ada", Project: "ada", Slots: 0b1000, Members: 1, Total: 1},
		{Gang: "kubernetes/ada/mine", Name: "job", User: "ada", Project: "ada", Slots: 0b1000000, Members: 1, Total: 9},
		{Gang: "slurm", User: "eve", Slots: 0b100000, Members: 1},
	}
	check := func(when string, want []adopt.Work) {
		t.Helper()
		failed := w.Update(t.Context())
		got, err := (&adopt.Notes{Dir: dir, Cards: []string{"A", "B", "C", "D", "E", "F", "G"}}).Read()
		for i := range got {
			got[i].Began = 0 // which is the file's date
		}
		if err != nil || !errors.Is(failed, k.err) || !slices.Equal(got, want) {
			t.Errorf("%s: %+v (%v, %v)", when, got, failed, err)
		}
	}
	check("at first", want)
	k.pods, k.err = nil, errors.New("restarting")
	check("while the kubelet is down", want)
	k.err = nil
	check("while the kubelet has yet to learn its pods", want)
	if err := pods.Replace(nil, ""); err != nil {
		t.Fatal(err)
	}
	check("once the pods have gone", want[4:])
}

func TestNoAnnotationTakesAPodsUserOrPriority(t *testing.T) {
	w := Writer{Dir: t.TempDir(), Priorities: map[string]int{"": -10}}
	for _, text := range []string{strings.Repeat("x", 120), strings.Repeat("x", 2<<20), "a\tb", "a\x00"} {
		pod := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "ada", Annotations: map[string]string{gang.Users.ID: text, gang.Users.Name: text}}}
		failed := w.store(map[string]string{"pod-a.job": w.note(pod, []string{"A"})})
		got, err := (&adopt.Notes{Dir: w.Dir, Cards: []string{"A"}}).Read()
		if errors.Join(failed, err) != nil || len(got) != 1 || got[0].User != "ada" || got[0].Priority != -10 {
			t.Errorf("%.20q: %+v (%v, %v)", text, got, failed, err)
		}
	}
}
