-- Turns schema version 1, that of schema.sql, into version 2.

-- The indexer compares the history of these heights with their blocks, and corrects it.
ALTER TABLE progress ADD unchecked_heights int8multirange NOT NULL DEFAULT '{}';
UPDATE progress SET schema_version = 2, unchecked_heights = int8multirange(int8range(1, height + 1));

-- The IDs of results from which that of progress descends. The indexer repairs a height only with the block of such a result.
CREATE TABLE remint.chained_results (height bigint PRIMARY KEY, result_id bytea NOT NULL);

-- An endpoint began after start_height. Its cursor passed late_heights before they had their events, of which it has
-- acknowledged those of late_height up to late_position.
ALTER TABLE webhooks
    ADD IF NOT EXISTS start_height bigint,
    ADD late_heights int8multirange NOT NULL DEFAULT '{}',
    ADD late_height bigint NOT NULL DEFAULT 0,
    ADD late_position integer NOT NULL DEFAULT 0;
-- Version 1 did not record where an endpoint began, so an operator may have added start_height (docs/back-office.md).
-- Without it, only a gap from the genesis on is known to precede the endpoint.
UPDATE webhooks SET start_height = coalesce((SELECT upper(span) - 1
    FROM unnest((SELECT range_agg(int8range(from_height, to_height, '[]')) FROM gaps)) span WHERE lower(span) = 1), 0)
WHERE start_height IS NULL;
ALTER TABLE webhooks ALTER start_height SET NOT NULL, ALTER start_height SET DEFAULT 0;
