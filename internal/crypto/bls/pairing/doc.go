// Package pairing tests whether a product of two BLS12-381 pairings is 1, for two G2 points that rarely change. It uses
// AVX-512 IFMA. Its running time depends on its input, which is public.
//
// The 12 coefficients of an element of Fp12 = Fp2[w]/(w^6-1-u), where Fp2 = Fp[u]/(u^2+1), are the lanes of two vectors.
// Each operation on such elements is a bilinear map, and is stated as a list of products of linear forms. A program
// computes the forms, sums the products of all lanes, and reduces each sum once.
package pairing
