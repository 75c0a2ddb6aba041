// Command standin-kubelet is just enough of a kubelet for the tests. It registers a node with eight of
// the stand-in driver's accelerators, runs each pod's command as a plain process until the pod is deleted and its grace period is over,
// and serves PodResources.
//
//	standin-kubelet KUBECONFIG NODE SOCKET HOOK
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
	podresources "k8s.io/kubelet/pkg/apis/podresources/v1"
)

const gpu = "nvidia.com/gpu"

type kubelet struct {
	podresources.UnimplementedPodResourcesListerServer
	api  kubernetes.Interface
	hook string

	mu    sync.Mutex
	cards [8]*corev1.Pod // by whom each is held
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	node := os.Args[2]
	k := &kubelet{api: kubernetes.NewForConfigOrDie(must(clientcmd.BuildConfigFromFlags("", os.Args[1]))), hook: os.Args[4]}
	capacity := corev1.ResourceList{gpu: resource.MustParse("8"), corev1.ResourcePods: resource.MustParse("110")}
	must(k.api.CoreV1().Nodes().Create(context.Background(), &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: node}, Status: corev1.NodeStatus{Capacity: capacity, Allocatable: capacity},
	}, metav1.CreateOptions{}))

	caches := informers.NewSharedInformerFactoryWithOptions(k.api, 0,
		informers.WithTweakListOptions(func(list *metav1.ListOptions) { list.FieldSelector = "spec.nodeName=" + node }))
	stops := map[types.UID]context.CancelFunc{}
	must(caches.Core().V1().Pods().Informer().AddEventHandler(cache.ResourceEventHandlerFuncs{
		AddFunc: func(added any) {
			pod := added.(*corev1.Pod)
			ctx, stop := context.WithCancel(context.Background())
			stops[pod.UID] = stop
			go k.run(ctx, pod)
		},
		UpdateFunc: func(_, updated any) {
			if pod := updated.(*corev1.Pod); pod.DeletionTimestamp != nil {
				// That time is the end of the grace period. Until then it runs on, as a container's first process does if it has no handler for SIGTERM.
				time.AfterFunc(time.Until(pod.DeletionTimestamp.Time), stops[pod.UID])
			}
		},
	}))
	caches.Start(nil)

	server := grpc.NewServer()
	podresources.RegisterPodResourcesListerServer(server, k)
	log.Fatal(server.Serve(must(net.Listen("unix", os.Args[3]))))
}

func (k *kubelet) run(ctx context.Context, pod *corev1.Pod) {
	container := pod.Spec.Containers[0]
	wanted := container.Resources.Limits[gpu]
	cmd := exec.CommandContext(ctx, container.Command[0], container.Command[1:]...)
	cmd.Env = append(os.Environ(), "SPLAY_HOOK="+k.hook, "CUDA_VISIBLE_DEVICES="+strings.Join(k.pass(nil, pod, int(wanted.Value())), ","))
	k.setPhase(pod, corev1.PodRunning)
	phase := corev1.PodSucceeded
	if cmd.Run() != nil {
		phase = corev1.PodFailed
	}
	k.pass(pod, nil, len(k.cards))
	k.setPhase(pod, phase)
}

// pass gives up to count cards from one holder to another, and returns their numbers.
func (k *kubelet) pass(from, to *corev1.Pod, count int) (numbers []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range k.cards {
		if k.cards[i] == from && len(numbers) < count {
			k.cards[i], numbers = to, append(numbers, strconv.Itoa(i))
		}
	}
	return numbers
}

func (k *kubelet) setPhase(pod *corev1.Pod, phase corev1.PodPhase) {
	patch := fmt.Appendf(nil, `{"status": {"phase": %q}}`, phase)
	must(k.api.CoreV1().Pods(pod.Namespace).Patch(context.Background(), pod.Name, types.MergePatchType, patch, metav1.PatchOptions{}, "status"))
}

// List has an entry for each device, as a real kubelet's does.
func (k *kubelet) List(context.Context, *podresources.ListPodResourcesRequest) (*podresources.ListPodResourcesResponse, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	response, containers := &podresources.ListPodResourcesResponse{}, map[*corev1.Pod]*podresources.ContainerResources{}
	for i, pod := range k.cards {
		if pod == nil {
			continue
		}
		if containers[pod] == nil {
			containers[pod] = &podresources.ContainerResources{Name: pod.Spec.Containers[0].Name}
			response.PodResources = append(response.PodResources, &podresources.PodResources{
				Name: pod.Name, Namespace: pod.Namespace, Containers: []*podresources.ContainerResources{containers[pod]},
			})
		}
		containers[pod].Devices = append(containers[pod].Devices, &podresources.ContainerDevices{
			ResourceName: gpu, DeviceIds: []string{fmt.Sprint("GPU-00000000-0000-0000-0000-00000000000", i)},
		})
	}
	return response, nil
}
