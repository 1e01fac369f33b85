package api

import "testing"

func TestDecodeBoundedCountsNestedFields(t *testing.T) {
	for labelCount, accepted := range map[int]bool{MaxMessageFields - 1: true, MaxMessageFields: false} {
		encoded := Encode(&DeployService{Spec: &ServiceSpec{Labels: make([]*Label, labelCount)}})
		decoded := &DeployService{}
		if err := DecodeBounded(encoded, decoded); (err == nil) != accepted || accepted && len(decoded.Spec.Labels) != labelCount {
			t.Errorf("%d labels give error %v", labelCount, err)
		}
		if err := DecodeBounded(encoded[:len(encoded)-1], &DeployService{}); err == nil {
			t.Errorf("a truncated message of %d labels was accepted", labelCount)
		}
	}
}
