// Command splay-kube joins splay to Kubernetes. It is a program and a module of its own,
// so that splay itself carries no Kubernetes client. docs/tasks/kubernetes.md describes it.
package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/dynamic/dynamicinformer"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
	podresources "k8s.io/kubelet/pkg/apis/podresources/v1"

	"splay/client"
	"splay/internal/base/version"
	"splay/internal/base/wait"
	"splay/internal/daemon/spool"
	"splay/kubernetes/internal/admission"
	"splay/kubernetes/internal/podnotes"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "splay-kube", Short: "Join splay to Kubernetes", Version: version.String(), SilenceUsage: true}
	var o options
	root.PersistentFlags().StringVar(&o.kubeconfig, "kubeconfig", "", "`file` to reach Kubernetes by, from outside a pod")
	root.PersistentFlags().StringVar(&o.resource, "resource", "nvidia.com/gpu", "the `name` under which pods ask for accelerators")
	root.AddCommand(notesCommand(&o), admitCommand(&o))
	log := spool.Stderr()
	root.SetErr(log)
	err := root.ExecuteContext(ctx)
	log.Flush()
	if stop(); err != nil {
		os.Exit(1)
	}
}

type options struct{ kubeconfig, resource string }

func (o *options) cluster() (config *rest.Config, err error) {
	if o.kubeconfig == "" {
		config, err = rest.InClusterConfig()
	} else {
		config, err = clientcmd.BuildConfigFromFlags("", o.kubeconfig)
	}
	if err == nil {
		config.QPS, config.Burst = 50, 100 // as Kueue's own; the default would pass five workloads a second
	}
	return config, err
}

func notesCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{Use: "notes", Short: "Tell this node's agent which pods have which accelerators", Args: cobra.NoArgs}
	var w podnotes.Writer
	node := cmd.Flags().String("node", "", "this node's `name` in Kubernetes")
	socket := cmd.Flags().String("kubelet", "/var/lib/kubelet/pod-resources/kubelet.sock", "the kubelet's PodResources `socket`")
	cmd.Flags().StringVar(&w.Dir, "notes", "/run/splay-jobs", "the agent's `directory` of notes")
	cmd.Flags().StringToIntVar(&w.Priorities, "priorities", nil, "the priority in splay of each priority class, as `CLASS=N,...`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *node == "" {
			return errors.New("--node: required")
		}
		config, err := o.cluster()
		if err != nil {
			return err
		}
		api, err := kubernetes.NewForConfig(config)
		if err != nil {
			return err
		}
		kubelet, err := grpc.NewClient("unix:"+*socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return err
		}
		defer kubelet.Close()
		ctx := cmd.Context()
		caches := informers.NewSharedInformerFactoryWithOptions(api, 0,
			informers.WithTweakListOptions(func(list *metav1.ListOptions) { list.FieldSelector = "spec.nodeName=" + *node }))
		w.Kubelet, w.Pods, w.Resource = podresources.NewPodResourcesListerClient(kubelet), caches.Core().V1().Pods().Lister(), o.resource
		caches.Start(ctx.Done())
		caches.WaitForCacheSync(ctx.Done()) // an empty cache would remove every note
		return wait.Repeat(ctx, podnotes.Every, "the notes stay as they are for now", func() error { return w.Update(ctx) })
	}
	return cmd
}

func admitCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{Use: "admit", Short: "Answer Kueue's admission check: hold each workload until the caps can power it", Args: cobra.NoArgs}
	profile := cmd.Flags().String("config", "/etc/splay/client.yaml", "splay's client configuration `file`; its token needs the role scheduler")
	priorities := cmd.Flags().StringToInt("priorities", nil, "as for the command notes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		splay, err := connect(*profile)
		if err != nil {
			return err
		}
		config, err := o.cluster()
		if err != nil {
			return err
		}
		api, err := dynamic.NewForConfig(config)
		if err != nil {
			return err
		}
		ctx, caches := cmd.Context(), dynamicinformer.NewDynamicSharedInformerFactory(api, 0)
		c := &admission.Controller{
			API: api, Resource: corev1.ResourceName(o.resource), Splay: splay, Priorities: *priorities,
			Workloads: caches.ForResource(admission.Workloads).Lister(), Checks: caches.ForResource(admission.Checks).Lister(),
			LimitRanges: caches.ForResource(admission.LimitRanges).Lister(),
			Nodes:       caches.ForResource(admission.Nodes).Lister(), Flavors: caches.ForResource(admission.Flavors).Lister(),
		}
		caches.Start(ctx.Done())
		caches.WaitForCacheSync(ctx.Done())
		c.Gate.API, c.Gate.Resource = api, c.Resource
		if c.Gate.Host, err = o.ownAddress(config); err != nil {
			return err
		}
		watchPods := func(selector string) informers.GenericInformer {
			return dynamicinformer.NewFilteredDynamicInformer(api, admission.Pods, "", 0, nil, func(list *metav1.ListOptions) { list.LabelSelector = selector })
		}
		pods, unplaced := watchPods(admission.PlacedLabel), watchPods(admission.UnplacedSelector)
		if err := unplaced.Informer().SetTransform(admission.TrimUnplaced); err != nil {
			return err
		}
		c.Pods, c.Unplaced = pods.Lister(), unplaced.Lister()
		c.PodsListed = func() bool { return pods.Informer().HasSynced() && unplaced.Informer().HasSynced() }
		go pods.Informer().Run(ctx.Done())
		go unplaced.Informer().Run(ctx.Done())
		go func() { // the checks are answered even under an earlier release's manifest, which allows neither of these
			if cache.WaitForCacheSync(ctx.Done(), c.PodsListed) {
				_ = wait.Repeat(ctx, time.Second, "pods cannot be placed", func() error { return c.Gate.Serve(ctx) })
			}
		}()
		c.Gate.Await(ctx)
		return wait.Repeat(ctx, admission.Every, "workloads may be waiting for nothing", func() error { return c.Update(ctx, time.Now()) })
	}
	return cmd
}

// ownAddress returns the address from which this machine reaches the API server, or "" in a pod. It sends nothing.
func (o *options) ownAddress(config *rest.Config) (string, error) {
	server, _, err := rest.DefaultServerUrlFor(config)
	if err != nil || o.kubeconfig == "" {
		return "", err
	}
	route, err := net.Dial("udp", net.JoinHostPort(server.Hostname(), "443"))
	if err != nil {
		return "", err
	}
	defer route.Close()
	host, _, err := net.SplitHostPort(route.LocalAddr().String())
	return host, err
}

func connect(path string) (*client.Client, error) {
	profile, err := client.ReadProfile(path)
	if err != nil {
		return nil, err
	}
	config, err := profile.Config()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}
