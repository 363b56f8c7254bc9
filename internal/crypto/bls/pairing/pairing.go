// Package pairing tests whether a product of BLS12-381 pairings is 1, with AVX-512 IFMA. Its running time depends on its input,
// which is public.
//
// The 12 coefficients of an element of Fp12 = Fp2[w]/(w^6-1-u), where Fp2 = Fp[u]/(u^2+1), are the lanes of two vectors.
// Each operation on such elements, and each stage of a step on the twist, is a bilinear map. It is stated as a list of products
// of linear forms. A program computes the forms, sums the products of all lanes, and reduces each sum once.
package pairing

// Pair holds a point of G1 and one of G2, in the uncompressed format of Zcash. Neither may be infinity.
type Pair struct{ G1, G2 []byte }
