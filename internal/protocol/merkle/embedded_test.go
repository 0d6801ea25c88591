package merkle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// An owner overwrites one EmbeddedRoot with each new version. A key outside the
// prefix of the root makes that root a child, which must not refer to the owner.
func TestOverwritingAnEmbeddedRootChangesNoVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type version struct {
			root    EmbeddedRoot
			entries []Entry
		}
		var root EmbeddedRoot
		var versions []version
		model := &mapModel{expected: map[string][]byte{}}
		for range rapid.IntRange(1, 20).Draw(t, "update count") {
			model.current = root.Open(smallLayout, nil)
			if rapid.IntRange(0, 3).Draw(t, "update kind") == 3 {
				model.DeleteRange(t)
			} else {
				model.ApplyBatch(t)
			}
			if root = model.current.Embed(); root.HasBranch() {
				for _, child := range &root.node.branch.children {
					require.NotSame(t, &root.node, child)
				}
			}
			if rapid.Bool().Draw(t, "is flattened") {
				shape, leaves := root.Flatten(nil, nil)
				residentBytes := root.ResidentBytes()
				root.Unflatten(shape, slices.Concat(leaves...), nil)
				require.Equal(t, residentBytes, root.ResidentBytes())
			}
			versions = append(versions, version{root, model.listEntries(nil, nil)})
		}
		for index := range versions {
			expected, _ := buildPages(t, smallLayout, versions[index].entries)
			require.Equal(t, expected, versions[index].root.Open(smallLayout, nil).Root(), "version %d", index)
		}
	})
}
