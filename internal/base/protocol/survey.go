package protocol

import "cmp"

// MethodSurvey is served by stores and controllers: SurveyRequest, SurveyResponse.
const MethodSurvey Method = 71

// Compare orders versions like cmp.Compare. Nil is the lowest.
func (v *CatalogCopyVersion) Compare(other *CatalogCopyVersion) int {
	return cmp.Or(cmp.Compare(v.GetCatalogVersion(), other.GetCatalogVersion()),
		cmp.Compare(v.GetTerm(), other.GetTerm()), cmp.Compare(v.GetSequence(), other.GetSequence()))
}

// ListNodes returns the nodes of the replicas. A nil descriptor has none.
func (d *Descriptor) ListNodes() (nodes []*NodeAddress) {
	for _, replica := range d.GetReplicas() {
		nodes = append(nodes, &NodeAddress{StoreId: replica.StoreId, Address: replica.Address})
	}
	return nodes
}
