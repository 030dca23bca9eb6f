-- As much of PostgreSQL's catalogue as clients need to list tables and columns, in DuckDB's SQL.
-- The tables session, settings, types and fields have been filled, and those of catalogue-tables.txt are there, empty.

SET integer_division = true;
SET preserve_identifier_case = false;
SET default_null_order = 'nulls_last_on_asc_first_on_desc';

CREATE TYPE regclass AS TEXT;
CREATE TYPE regtype AS TEXT;
CREATE TYPE regproc AS TEXT;
CREATE TYPE regnamespace AS TEXT;
CREATE TYPE name AS TEXT;

-- These take the place of DuckDB's own, and call the engine's functions, which take linear time.
CREATE MACRO replace(text, old, new) AS text_replace(text::TEXT, old::TEXT, new::TEXT);
CREATE MACRO like_escape(text, pattern, mark) AS text_like(text::TEXT, pattern::TEXT, mark::TEXT);
CREATE MACRO not_like_escape(text, pattern, mark) AS NOT like_escape(text, pattern, mark);
CREATE MACRO ilike_escape(text, pattern, mark) AS like_escape(lower(text), lower(pattern), mark);
CREATE MACRO not_ilike_escape(text, pattern, mark) AS NOT ilike_escape(text, pattern, mark);
CREATE MACRO "~~"(text, pattern) AS like_escape(text, pattern, '\');
CREATE MACRO "!~~"(text, pattern) AS NOT like_escape(text, pattern, '\');
CREATE MACRO "~~*"(text, pattern) AS like_escape(lower(text), lower(pattern), '\');
CREATE MACRO "!~~*"(text, pattern) AS NOT like_escape(lower(text), lower(pattern), '\');

-- DuckDB reads the operator ~ as this function, which would match only a whole text.
CREATE MACRO regexp_full_match(text, pattern) AS regexp_matches(text, pattern, 's');
CREATE MACRO "~*"(text, pattern) AS regexp_matches(text, pattern, 'si');
CREATE MACRO "!~*"(text, pattern) AS NOT regexp_matches(text, pattern, 'si');

CREATE MACRO version() AS 'PostgreSQL 15.0 (Muster)';
CREATE MACRO current_database() AS (SELECT database_name FROM session);
CREATE MACRO current_catalog() AS (SELECT database_name FROM session);
CREATE MACRO current_user() AS (SELECT user_name FROM session);
CREATE MACRO current_role() AS (SELECT user_name FROM session);
CREATE MACRO session_user() AS (SELECT user_name FROM session);
CREATE MACRO current_schema() AS 'public';
CREATE MACRO current_schemas(implicit) AS CASE WHEN implicit THEN ['pg_catalog', 'public'] ELSE ['public'] END;
CREATE MACRO quote_ident(identifier) AS identifier::TEXT;
CREATE MACRO quote_literal(text) AS '''' || replace(text, '''', '''''') || '''';
CREATE MACRO format(form, a) AS printf(replace(form, '%I', '%s'), concat(a)),
  (form, a, b) AS printf(replace(form, '%I', '%s'), concat(a), concat(b)),
  (form, a, b, c) AS printf(replace(form, '%I', '%s'), concat(a), concat(b), concat(c));
CREATE MACRO parse_ident(identifier) AS string_split(replace(identifier, '"', ''), '.');
CREATE MACRO array_lower(elements, dimension) AS CASE WHEN len(elements) > 0 THEN 1 END;
CREATE MACRO array_upper(elements, dimension) AS nullif(len(elements), 0);
CREATE MACRO rows_of_series(low, high) AS unnest(generate_series(low, high)),
  (low, high, step) AS unnest(generate_series(low, high, step));
-- The session has made the change, and left only the value.
CREATE MACRO set_config(setting) AS setting, (name, setting, is_local) AS error('Call set_config by itself.')::TEXT;
CREATE MACRO pg_show_all_settings() AS TABLE FROM settings;
CREATE MACRO pg_is_wal_replay_paused() AS false;
CREATE MACRO getdatabaseencoding() AS 'UTF8';
CREATE MACRO pg_client_encoding() AS 'UTF8';
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_is_other_temp_schema(object) AS false;
CREATE MACRO pg_backend_pid() AS 0;
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();
CREATE MACRO pg_get_userbyid(role) AS 'muster';
CREATE MACRO pg_encoding_to_char(number) AS 'UTF8';
CREATE MACRO pg_char_to_encoding(name) AS CASE WHEN upper(name) = 'UTF8' THEN 6 ELSE -1 END;
CREATE MACRO pg_size_pretty(bytes) AS CASE WHEN bytes IS NOT NULL THEN error('no size can be shown here')::TEXT END;

-- Everything can be seen and read, and nothing can be changed.
CREATE MACRO pg_table_is_visible(object) AS true;
CREATE MACRO pg_type_is_visible(object) AS true;
CREATE MACRO pg_function_is_visible(object) AS true;
CREATE MACRO pg_collation_is_visible(object) AS true;
CREATE MACRO pg_operator_is_visible(object) AS true;
CREATE MACRO pg_conversion_is_visible(object) AS true;
CREATE MACRO pg_opclass_is_visible(object) AS true;
CREATE MACRO pg_opfamily_is_visible(object) AS true;
CREATE MACRO only_reads(rights) AS regexp_matches(rights, 'select|usage|connect', 'i');
CREATE MACRO has_table_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_schema_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_database_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_any_column_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_column_privilege(object, field, rights) AS only_reads(rights), (role, object, field, rights) AS only_reads(rights);
CREATE MACRO has_function_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_sequence_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO has_type_privilege(object, rights) AS only_reads(rights), (role, object, rights) AS only_reads(rights);
CREATE MACRO pg_has_role(other, rights) AS only_reads(rights), (role, other, rights) AS only_reads(rights);

-- Sizes are not known, and there are no comments, defaults, keys, indexes, partitions or views.
CREATE MACRO pg_table_size(object) AS NULL::BIGINT;
CREATE MACRO pg_relation_size(object) AS NULL::BIGINT;
CREATE MACRO pg_total_relation_size(object) AS NULL::BIGINT;
CREATE MACRO pg_indexes_size(object) AS NULL::BIGINT;
CREATE MACRO pg_database_size(object) AS NULL::BIGINT;
CREATE MACRO pg_tablespace_size(object) AS NULL::BIGINT;
CREATE MACRO pg_stat_get_numscans(object) AS NULL::BIGINT;
CREATE MACRO obj_description(object, catalogue := '') AS NULL::TEXT;
CREATE MACRO shobj_description(object, catalogue) AS NULL::TEXT;
CREATE MACRO col_description(relation, number) AS NULL::TEXT;
CREATE MACRO pg_get_expr(expression, relation, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_constraintdef(object, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_indexdef(object, number := 0, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_partkeydef(object) AS NULL::TEXT;
CREATE MACRO pg_get_ruledef(object, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_triggerdef(object, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_viewdef(object, pretty := true) AS NULL::TEXT;
CREATE MACRO pg_get_serial_sequence(relation, field) AS NULL::TEXT;
CREATE MACRO pg_tablespace_location(object) AS NULL::TEXT;

INSERT INTO pg_namespace (oid, nspname, nspowner) VALUES (11, 'pg_catalog', 10), (2200, 'public', 10);
INSERT INTO pg_roles (oid, rolname, rolconnlimit) VALUES (10, 'muster', -1);
INSERT INTO pg_roles (oid, rolname, rolconnlimit, rolcanlogin) SELECT 16000, user_name, -1, true FROM session WHERE user_name <> 'muster';
INSERT INTO pg_user (usesysid, usename) SELECT oid, rolname FROM pg_roles;
INSERT INTO pg_tablespace (oid, spcname, spcowner) VALUES (1663, 'pg_default', 10);
INSERT INTO pg_settings BY NAME SELECT name, setting, setting AS reset_val FROM settings;
INSERT INTO pg_settings (name, setting) VALUES ('max_index_keys', '32');

INSERT INTO pg_database BY NAME
SELECT 1 AS oid, database_name AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
  'c' AS datlocprovider, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace
FROM session;

INSERT INTO pg_class BY NAME
SELECT 16384 + relation AS oid, table_name AS relname, 2200 AS relnamespace, 'r' AS relkind, 10 AS relowner,
  'p' AS relpersistence, 'd' AS relreplident, -1 AS reltuples, true AS relispopulated, count(*) AS relnatts
FROM fields GROUP BY relation, table_name ORDER BY oid;

INSERT INTO pg_attribute BY NAME
SELECT 16384 + relation AS attrelid, name AS attname, number AS attnum, type AS atttypid,
  -1 AS atttypmod, length AS attlen, NOT nullable AS attnotnull, '' AS attidentity, '' AS attgenerated,
  'p' AS attstorage, '' AS attcompression, -1 AS attstattarget, true AS attislocal
FROM fields JOIN types ON types.oid = fields.type ORDER BY attrelid, attnum;

INSERT INTO pg_type BY NAME
SELECT t.oid, t.short_name AS typname, 11 AS typnamespace, 10 AS typowner, t.length AS typlen, 'b' AS typtype,
  t.category AS typcategory, true AS typisdefined, -1 AS typtypmod, ',' AS typdelim, 'i' AS typalign, 'p' AS typstorage,
  coalesce(e.oid, 0) AS typelem, coalesce(a.oid, 0) AS typarray,
  t.stem || 'in' AS typinput, t.stem || 'out' AS typoutput, t.stem || 'recv' AS typreceive, t.stem || 'send' AS typsend
FROM types t LEFT JOIN types e ON '_' || e.short_name = t.short_name LEFT JOIN types a ON a.short_name = '_' || t.short_name
ORDER BY t.oid;

-- Drivers know a type by the functions that read and write it.
INSERT INTO pg_proc BY NAME
SELECT 8000 + row_number() OVER (ORDER BY proname) AS oid, proname, 11 AS pronamespace, 10 AS proowner,
  'f' AS prokind, 'i' AS provolatile, true AS proisstrict
FROM (SELECT DISTINCT unnest([typinput, typoutput, typreceive, typsend]) AS proname FROM pg_type);

INSERT INTO pg_tables BY NAME SELECT 'public' AS schemaname, relname AS tablename, 'muster' AS tableowner FROM pg_class;

INSERT INTO standard.character_sets (character_set_name, character_repertoire, form_of_use) VALUES ('UTF8', 'UCS', 'UTF8');

INSERT INTO standard.schemata BY NAME
SELECT database_name AS catalog_name, nspname AS schema_name, 'muster' AS schema_owner FROM pg_namespace, session;

INSERT INTO standard.tables BY NAME
SELECT database_name AS table_catalog, 'public' AS table_schema, relname AS table_name,
  'BASE TABLE' AS table_type, 'NO' AS is_insertable_into, 'NO' AS is_typed
FROM pg_class, session ORDER BY oid;

INSERT INTO standard.columns BY NAME
SELECT database_name AS table_catalog, 'public' AS table_schema, table_name, name AS column_name,
  number AS ordinal_position, CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, sql_name AS data_type,
  CASE WHEN category = 'N' AND length > 0 THEN 8 * length END AS numeric_precision,
  CASE WHEN category = 'N' AND length > 0 THEN 2 END AS numeric_precision_radix,
  CASE WHEN category = 'N' AND length > 0 THEN 0 END AS numeric_scale, CASE WHEN category = 'D' THEN 6 END AS datetime_precision,
  database_name AS udt_catalog, 'pg_catalog' AS udt_schema, short_name AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM fields JOIN types ON types.oid = fields.type, session ORDER BY relation, number;

-- What regclass, regtype, regproc and regnamespace name, under each way to write it. It is a
-- constant, because DuckDB takes no subquery in the condition of an outer join.
SET VARIABLE objects = (
  SELECT map(list(kind || ' ' || written), list({'number': oid, 'shown': shown}))
  FROM (
    SELECT DISTINCT kind, oid, shown, unnest([oid::TEXT, name, shown, prefix || name]) AS written
    FROM (
      SELECT 'regclass', oid, 'public.', relname, relname FROM pg_class
      UNION ALL SELECT 'regtype', oid, 'pg_catalog.', short_name, sql_name FROM types
      UNION ALL SELECT 'regproc', oid, 'pg_catalog.', proname, proname FROM pg_proc
      UNION ALL SELECT 'regproc', 0, '', '-', '-'
      UNION ALL SELECT 'regnamespace', oid, '', nspname, nspname FROM pg_namespace) t (kind, oid, prefix, name, shown)));

CREATE MACRO find_object(kind, given) AS getvariable('objects')[kind || ' ' || lower(translate(given::TEXT, '"', ''))];
CREATE MACRO number_of_object(given, kind) AS find_object(kind, given)['number']::INTEGER;
CREATE MACRO name_of_object(given, kind) AS find_object(kind, given)['shown']::TEXT;
CREATE MACRO to_regclass(given) AS number_of_object(given, 'regclass');
CREATE MACRO to_regtype(given) AS number_of_object(given, 'regtype');
CREATE MACRO to_regnamespace(given) AS number_of_object(given, 'regnamespace');
CREATE MACRO format_type(given, modifier) AS name_of_object(given, 'regtype');

SET VARIABLE settings = (SELECT map(list(lower(name)), list(setting)) FROM pg_settings);
CREATE MACRO find_setting(given) AS getvariable('settings')[lower(given::TEXT)]::TEXT;
CREATE MACRO current_setting(given, may_be_missing := false) AS
  CASE WHEN given IS NULL OR may_be_missing::BOOLEAN OR find_setting(given) IS NOT NULL THEN find_setting(given)
    ELSE error('There is no setting ' || given::TEXT) END;
