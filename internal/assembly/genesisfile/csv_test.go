package genesisfile

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
)

var (
	expectedAccounts = []contract.Account{
		{PublicKey: eddsa.NewPrivateKey([32]byte{1}).Public(), Balance: 1500},
		{PublicKey: eddsa.NewPrivateKey([32]byte{2}).Public(), Balance: 0},
	}
	keyReplacer = strings.NewReplacer("KEY0", expectedAccounts[0].PublicKey.String(), "KEY1", expectedAccounts[1].PublicKey.String())
)

const header = "account,public_key,balance\n"

func TestImportAcceptsSavedForms(t *testing.T) {
	plain := keyReplacer.Replace(header + "0,KEY0,1500\n1,KEY1,0")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		plain, utf16, "\ufeff" + plain,
		"sep=;\r\nAccounts;;\r\n;;\r\nBalance;Public Key;Account\r\n0;KEY1;1\r\n;;\r\n1500;KEY0;0;\r\n",
		"account\tname\tpublic_key\tbalance\n0\t\t0xKEY0\t1500\n1\t\"Doe, J\"\tKEY1\t0\n",
		header + "\"0\", \"KEY0\", 1500 \n\n1, KEY1 ,0\n",
	} {
		if accounts, err := parseAccounts(strings.NewReader(keyReplacer.Replace(text))); !slices.Equal(accounts, expectedAccounts) {
			t.Errorf("%q gives %v and error %v, expected %v", text, accounts, err, expectedAccounts)
		}
	}
}

func TestImportNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"0,KEY0,1500":                                  "no header row",
		"1,KEY0,5\n" + header + "0,KEY0,1":             "line 1 has a public key",
		"balance," + header:                            "two columns named balance",
		header:                                         "no account follows",
		"title\n" + header + "0,KEY0,1.500":            `line 3: balance="1.500"`,
		header + "0,KEY0,1,500":                        "line 2: 4 fields",
		header[:len(header)-1] + ",\n0,KEY0,1,500":     "line 2: 4 fields",
		header + "0,KEY0":                              "line 2: 2 fields",
		header + "0,KEY0,1\n#N/A,KEY1,1":               `line 3: account="#N/A"`,
		header + "0,KEY0,-1":                           `balance="-1"`,
		header + "0,abc,1":                             `public_key="abc"`,
		header + "0,\"KEY0,1":                          "line 2: extraneous",
		header + "1,KEY0,1":                            "line 2: account=1, expected 0 to 0",
		header + "0,KEY0,1\n0,KEY1,1":                  "line 3: account=0 is already on line 2",
		header + "0," + strings.Repeat("0", 64) + ",1": "not a curve point of prime order",
	} {
		if _, err := parseAccounts(strings.NewReader(keyReplacer.Replace(text))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v, expected one with %q", text, err, expected)
		}
	}
}
