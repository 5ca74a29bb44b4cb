// Package kubernetes_test checks packaging/kubernetes without a Kubernetes cluster. It is in this module
// so that the product does not depend on the API types.
package kubernetes_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/json"
)

const rootDirectory = "../.."

type manifests struct {
	service *core.Service
	budget  *policy.PodDisruptionBudget
	set     *apps.StatefulSet
	admin   *core.Pod
}

func readFile(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join(rootDirectory, name))
	require.NoError(t, err)
	return string(content)
}

// decodeManifests refuses an unknown kind, and an unknown or repeated field.
func decodeManifests(t *testing.T) manifests {
	scheme, builder := runtime.NewScheme(), runtime.NewSchemeBuilder(core.AddToScheme, apps.AddToScheme, policy.AddToScheme)
	require.NoError(t, builder.AddToScheme(scheme))
	decoder := json.NewSerializerWithOptions(json.DefaultMetaFactory, scheme, scheme, json.SerializerOptions{Yaml: true, Strict: true})
	var objects []runtime.Object
	for _, name := range []string{"leasekv.yaml", "admin.yaml"} {
		for document := range strings.SplitSeq(readFile(t, "packaging/kubernetes/"+name), "\n---\n") {
			object, _, err := decoder.Decode([]byte(document), nil, nil)
			require.NoError(t, err, name)
			objects = append(objects, object)
		}
	}
	require.Len(t, objects, 4)
	return manifests{objects[0].(*core.Service), objects[1].(*policy.PodDisruptionBudget), objects[2].(*apps.StatefulSet), objects[3].(*core.Pod)}
}

func TestSelectorsMatchThePods(t *testing.T) {
	m := decodeManifests(t)
	template := m.set.Spec.Template
	for _, selector := range []map[string]string{
		m.service.Spec.Selector, m.budget.Spec.Selector.MatchLabels, m.set.Spec.Selector.MatchLabels,
		template.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels,
		template.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels,
	} {
		require.Equal(t, template.Labels, selector)
	}
	require.Equal(t, m.service.Name, m.set.Spec.ServiceName)
	for index, port := range template.Spec.Containers[0].Ports {
		require.Equal(t, port.ContainerPort, m.service.Spec.Ports[index].Port)
	}
}
