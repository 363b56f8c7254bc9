package genesisfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalanceWithACommaIsNeverTruncated(t *testing.T) {
	parseTable := func(table string) (uint64, error) {
		const key = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"
		accounts, err := parseAccounts(strings.NewReader(strings.ReplaceAll(table, "KEY", key)))
		if err != nil {
			return 0, err
		}
		return accounts[0].Balance, nil
	}
	for _, table := range []string{
		"account,public_key,balance,note\n0,KEY,1,000,\n",
		"account,public_key,balance,note\n0,KEY,12,50,\n",
		"account,public_key,balance,note\n0,KEY,1,000.00,\n",
		"account,public_key,balance,note,tag\n0,KEY,1,000,000,,\n",
		"account,public_key,balance,note,tag\n0,KEY,1,000\n",
		"account,public_key,balance,note\n0,KEY,1,250\n1,KEY,5\n",
		"account,public_key,balance,note\n0,KEY,1,000\n1,KEY,2,500\n",
		"account,public_key,balance,note\n0,KEY,1,250\n1,KEY,500,vip\n",
		"account,public_key,balance,note,\n0,KEY,1,250,\n1,KEY,500,\n",
		"account,public_key,balance,note\n0,KEY,1,000 USD\n1,KEY,2,500 USD\n",
		"account,public_key,balance,note\n0,KEY,12,50€\n",
		"account,public_key,balance,note\n0,KEY,12,5,\n",
		"account,public_key,balance,note\n0,KEY,1,000 gold coins\n",
		"account,public_key,balance,note\n0,KEY,1,000 (USD)\n",
		"account,public_key,balance,note\n0,KEY,1,000.-\n",
		"account,public_key,balance,level,note\n0,KEY,1,500,3\n1,KEY,500,3,vip\n",
		"account,public_key,balance,level,note\n0,KEY,1,500,3\n1,KEY,500,3,\n",
		"account,public_key,balance,note\n0,KEY,1250,000\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,1250,000 USD\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,12,5\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,12,5 €\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,12,5000\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,12,5EUR\n1,KEY,500\n",
		"account,public_key,balance,note\n0,KEY,1,2E+06\n1,KEY,500\n",
		"public_key,balance,account,note\nKEY,1,000,0,\n",
	} {
		_, err := parseTable(table)
		require.ErrorContains(t, err, "line 2", table)
		require.ErrorContains(t, err, "without separators", table)
	}
	for _, table := range []string{
		"account,public_key,balance,age\n0,KEY,7,250\n1,KEY,5,31\n",
		"account,public_key,balance,note\n0,KEY,7,founder,\n1,KEY,5\n",
		"account,public_key,balance,level,note\n0,KEY,7,250,\n1,KEY,5,3,vip\n",
		"account,public_key,balance,address\n0,KEY,7,12 Main Street\n",
		"account,public_key,balance,rank\n0,KEY,7,1st\n",
		"account,public_key,balance,level,referrer\n0,KEY,7,3,\n1,KEY,500,3,42\n",
		"account,public_key,balance\n0,KEY,7,,\n",
		"account;public_key;balance;age\n0;KEY;7;250;\n",
	} {
		balance, err := parseTable(table)
		require.NoError(t, err, table)
		require.EqualValues(t, 7, balance, table)
	}
}
