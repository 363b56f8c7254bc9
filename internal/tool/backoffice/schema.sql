-- IF NOT EXISTS would need the privilege to create a schema even if it exists.
DO $$ BEGIN IF to_regnamespace('remint') IS NULL THEN CREATE SCHEMA remint; END IF; END $$;

-- Accounts and serials are counted from 0, so they fit in bigint. A number that a user chooses is numeric(20).
-- The code writes the columns of each table in this order. Each table has a primary key, without which a publication forbids updates.

CREATE TABLE progress (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    schema_version integer NOT NULL,
    genesis_hash bytea NOT NULL,
    height bigint NOT NULL DEFAULT 0,
    time_ms bigint NOT NULL DEFAULT 0,
    -- NULL after a gap.
    result_id bytea,
    epoch_end_height bigint NOT NULL DEFAULT 0,
    base_height bigint NOT NULL DEFAULT 0,
    ready_height bigint NOT NULL DEFAULT 0,
    -- The first key that the snapshot lacks: empty before its start, and NULL after its end.
    snapshot_key bytea DEFAULT '',
    is_ready boolean GENERATED ALWAYS AS (snapshot_key IS NULL AND height >= ready_height AND result_id IS NOT NULL) STORED,
    has_been_ready boolean NOT NULL DEFAULT false
);

CREATE TABLE gaps (from_height bigint PRIMARY KEY, to_height bigint NOT NULL);

-- The results against which the snapshot was proven.
CREATE TABLE snapshot_results (height bigint, result_id bytea, PRIMARY KEY (height, result_id));

-- account is that of an order or of grants.
CREATE TABLE records (key bytea PRIMARY KEY, value bytea NOT NULL, account bigint);
CREATE INDEX ON records (account) WHERE account IS NOT NULL;

CREATE TABLE accounts (
    account bigint PRIMARY KEY,
    balance numeric(20) NOT NULL,
    public_key bytea,
    height bigint NOT NULL
) WITH (fillfactor = 80);

CREATE TABLE holds (account bigint PRIMARY KEY, amount numeric(20) NOT NULL);

CREATE TABLE drops (
    drop_id numeric(20) PRIMARY KEY,
    creator bigint NOT NULL,
    supply numeric(20) NOT NULL,
    minted bigint NOT NULL,
    price numeric(20) NOT NULL,
    account_limit numeric(20) NOT NULL,
    royalty_bps integer NOT NULL,
    status text NOT NULL,
    start_time_ms numeric(20) NOT NULL,
    raffle_end_time_ms numeric(20),
    cosigner bigint,
    edition_of numeric(20),
    metadata text NOT NULL,
    metadata_bytes bytea NOT NULL,
    terms jsonb NOT NULL,
    pack jsonb
);

CREATE TABLE items (
    drop_id numeric(20),
    serial bigint,
    height bigint NOT NULL,
    owner bigint,
    lock text,
    PRIMARY KEY (drop_id, serial)
);
CREATE INDEX items_inventory ON items (owner, drop_id, serial);

CREATE TABLE stored_listings (
    drop_id numeric(20),
    serial bigint,
    seller bigint NOT NULL,
    price numeric(20) NOT NULL,
    end_time_ms numeric(20),
    PRIMARY KEY (drop_id, serial)
);
CREATE INDEX listings_floor ON stored_listings (drop_id, price, serial);
CREATE INDEX listings_of_seller ON stored_listings (seller);

CREATE TABLE stored_offers (
    buyer bigint,
    offer numeric(20),
    drop_id numeric(20) NOT NULL,
    serial numeric(20),
    price numeric(20) NOT NULL,
    end_time_ms numeric(20),
    is_void boolean NOT NULL,
    PRIMARY KEY (buyer, offer)
);
CREATE INDEX offers_by_price ON stored_offers (drop_id, price);

CREATE TABLE stored_auctions (
    drop_id numeric(20),
    serial bigint,
    seller bigint NOT NULL,
    price numeric(20) NOT NULL,
    bidder bigint,
    bid numeric(20),
    end_time_ms numeric(20) NOT NULL,
    is_void boolean NOT NULL,
    PRIMARY KEY (drop_id, serial)
);

CREATE TABLE raffle_entries (
    drop_id numeric(20),
    entry bigint,
    account bigint NOT NULL,
    status text NOT NULL,
    PRIMARY KEY (drop_id, entry)
);
CREATE INDEX raffle_entries_of_account ON raffle_entries (account);

CREATE TABLE pack_openings (
    drop_id numeric(20),
    opening bigint,
    account bigint NOT NULL,
    serial bigint NOT NULL,
    open_height bigint NOT NULL,
    is_delivered boolean NOT NULL,
    PRIMARY KEY (drop_id, opening)
);
CREATE INDEX pack_openings_of_account ON pack_openings (account);

CREATE TABLE stored_events (
    height bigint,
    position integer,
    time_ms bigint NOT NULL,
    transaction_id bytea NOT NULL,
    step smallint,
    account bigint NOT NULL,
    nonce numeric(20) NOT NULL,
    sponsor bigint,
    fee numeric(20) NOT NULL,
    op text NOT NULL,
    code text,
    drop_id numeric(20),
    serial numeric(20),
    allocated numeric(20),
    reference bytea,
    fields jsonb NOT NULL,
    PRIMARY KEY (height, position)
);
CREATE INDEX events_of_account ON stored_events (account, height);
CREATE INDEX events_burns ON stored_events (drop_id, serial) WHERE op IN ('burn_item', 'open_pack') AND code IS NULL;

CREATE TABLE stored_sales (
    height bigint,
    position integer,
    time_ms bigint NOT NULL,
    op text NOT NULL,
    drop_id numeric(20) NOT NULL,
    serial bigint NOT NULL,
    buyer bigint NOT NULL,
    seller bigint NOT NULL,
    price numeric(20) NOT NULL,
    proceeds numeric(20) NOT NULL,
    creator bigint NOT NULL,
    royalty numeric(20) NOT NULL,
    royalty_shares jsonb,
    marketplace bigint,
    marketplace_fee numeric(20) NOT NULL,
    PRIMARY KEY (height, position)
);
CREATE INDEX sales_of_drop ON stored_sales (drop_id, height, position);

CREATE TABLE stored_escrows (
    height bigint,
    position integer,
    is_refund boolean,
    account bigint NOT NULL,
    amount numeric(20) NOT NULL,
    PRIMARY KEY (height, position, is_refund)
);

CREATE TABLE stored_pack_contents (
    height bigint,
    position integer,
    slot smallint,
    pack_drop_id numeric(20) NOT NULL,
    opening bigint NOT NULL,
    account bigint NOT NULL,
    drop_id numeric(20) NOT NULL,
    serial bigint NOT NULL,
    PRIMARY KEY (height, position, slot)
);
CREATE INDEX pack_contents_of_opening ON stored_pack_contents (pack_drop_id, opening);

-- An endpoint has acknowledged the events up to (height, position). The pending message ends at (pending_height, pending_position).
CREATE TABLE webhooks (
    name text PRIMARY KEY,
    height bigint NOT NULL,
    position integer NOT NULL,
    pending_height bigint,
    pending_position integer,
    failure_count bigint NOT NULL DEFAULT 0,
    last_error text
);

CREATE VIEW listings AS
SELECT * FROM stored_listings WHERE end_time_ms IS NULL OR end_time_ms > (SELECT time_ms FROM progress);

CREATE VIEW offers AS
SELECT buyer, offer, drop_id, serial, price, end_time_ms,
    CASE WHEN is_void THEN 'void' WHEN end_time_ms <= (SELECT time_ms FROM progress) THEN 'ended' ELSE 'open' END AS status
FROM stored_offers;

CREATE VIEW auctions AS
SELECT drop_id, serial, seller, price, bidder, bid, end_time_ms,
    CASE WHEN is_void THEN 'void' WHEN end_time_ms <= (SELECT time_ms FROM progress) THEN 'ended' ELSE 'open' END AS status
FROM stored_auctions;

CREATE VIEW events AS SELECT * FROM stored_events WHERE height <= (SELECT height FROM progress);
CREATE VIEW sales AS SELECT * FROM stored_sales WHERE height <= (SELECT height FROM progress);
CREATE VIEW escrows AS SELECT * FROM stored_escrows WHERE height <= (SELECT height FROM progress);
CREATE VIEW pack_contents AS SELECT * FROM stored_pack_contents WHERE height <= (SELECT height FROM progress);

CREATE VIEW burns AS
SELECT height, position, time_ms, op, drop_id, serial, account FROM events WHERE op IN ('burn_item', 'open_pack') AND code IS NULL;
