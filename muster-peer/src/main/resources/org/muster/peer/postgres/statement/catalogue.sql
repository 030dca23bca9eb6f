-- As much of PostgreSQL's catalogue as clients need to list tables and columns, in DuckDB's SQL.
-- The tables session, types and fields have been filled from the schema.

SET integer_division = true;
SET preserve_identifier_case = false;
SET default_null_order = 'nulls_last_on_asc_first_on_desc';

CREATE TYPE regclass AS TEXT;
CREATE TYPE regtype AS TEXT;
CREATE TYPE regproc AS TEXT;
CREATE TYPE name AS TEXT;

-- These take the place of DuckDB's own, and call the engine's functions, which take linear time.
CREATE MACRO replace(text, old, new) AS text_replace(text::TEXT, old::TEXT, new::TEXT);
CREATE MACRO like_escape(text, pattern, mark) AS text_like(text::TEXT, pattern::TEXT, mark::TEXT);
CREATE MACRO "~~"(text, pattern) AS like_escape(text, pattern, '\');
CREATE MACRO "!~~"(text, pattern) AS NOT like_escape(text, pattern, '\');
CREATE MACRO "~~*"(text, pattern) AS like_escape(lower(text), lower(pattern), '\');
CREATE MACRO "!~~*"(text, pattern) AS NOT like_escape(lower(text), lower(pattern), '\');

-- DuckDB reads the operator ~ as this function, which would match only a whole text.
CREATE MACRO regexp_full_match(text, pattern) AS regexp_matches(text, pattern, 's');

CREATE MACRO version() AS 'PostgreSQL 15.0 (Muster)';
CREATE MACRO current_database() AS (SELECT database_name FROM session);
CREATE MACRO current_catalog() AS (SELECT database_name FROM session);
CREATE MACRO current_user() AS (SELECT user_name FROM session);
CREATE MACRO session_user() AS (SELECT user_name FROM session);
CREATE MACRO current_schema() AS 'public';
CREATE MACRO current_schemas(implicit) AS ['public'];
CREATE MACRO quote_ident(identifier) AS identifier;
CREATE MACRO parse_ident(identifier) AS string_split(replace(identifier, '"', ''), '.');
CREATE MACRO format_type(wanted, modifier) AS (SELECT sql_name FROM types WHERE types.oid = wanted);
CREATE MACRO pg_table_is_visible(relation) AS true;
CREATE MACRO pg_type_is_visible(type) AS true;
CREATE MACRO pg_table_size(relation) AS NULL::BIGINT;
CREATE MACRO pg_size_pretty(bytes) AS CASE WHEN bytes IS NOT NULL THEN error('no size can be shown here')::TEXT END;
CREATE MACRO pg_get_userbyid(role) AS 'muster';
CREATE MACRO pg_encoding_to_char(number) AS 'UTF8';
CREATE MACRO pg_get_expr(expression, relation, pretty := true) AS NULL::TEXT;
CREATE MACRO obj_description(object, catalogue := '') AS NULL::TEXT;
CREATE MACRO col_description(relation, number) AS NULL::TEXT;

CREATE TABLE pg_namespace AS
FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10)) t (oid, nspname, nspowner);

CREATE TABLE pg_database AS
SELECT 1 AS oid, database_name AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
  'C' AS datctype, NULL::TEXT AS daticulocale, 'c' AS datlocprovider, true AS datallowconn,
  false AS datistemplate, NULL::TEXT[] AS datacl
FROM session;

CREATE TABLE pg_class AS
SELECT DISTINCT 16384 + relation AS oid, table_name AS relname, 2200 AS relnamespace,
  'r' AS relkind, 10 AS relowner, 0 AS relam, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype,
  0 AS reltoastrelid, 'p' AS relpersistence, 'd' AS relreplident, false AS relhasindex,
  false AS relhasrules, false AS relhastriggers, false AS relrowsecurity,
  false AS relforcerowsecurity, false AS relispartition
FROM fields ORDER BY oid;

CREATE TABLE pg_attribute AS
SELECT 16384 + relation AS attrelid, name AS attname, number AS attnum, type AS atttypid,
  -1 AS atttypmod, length AS attlen, NOT nullable AS attnotnull, false AS attisdropped,
  false AS atthasdef, '' AS attidentity, '' AS attgenerated, 0 AS attcollation,
  'p' AS attstorage, '' AS attcompression, -1 AS attstattarget
FROM fields JOIN types ON types.oid = fields.type ORDER BY attrelid, attnum;

CREATE TABLE pg_type AS
SELECT oid, short_name AS typname, 11 AS typnamespace, length AS typlen, 'b' AS typtype,
  false AS typnotnull, -1 AS typtypmod, 0 AS typbasetype, ',' AS typdelim,
  coalesce((SELECT oid FROM types e WHERE '_' || e.short_name = t.short_name), 0) AS typelem,
  coalesce((SELECT oid FROM types a WHERE a.short_name = '_' || t.short_name), 0) AS typarray,
  0 AS typrelid, 0 AS typcollation,
  CASE WHEN sql_name LIKE '%[]' THEN 'pg_catalog.array_in' ELSE short_name || 'in' END AS typinput
FROM types t;

CREATE TABLE pg_tables AS
SELECT 'public' AS schemaname, relname AS tablename, 'muster' AS tableowner FROM pg_class;

CREATE TABLE pg_am (oid INTEGER, amname TEXT);
CREATE TABLE pg_attrdef (adrelid INTEGER, adnum INTEGER, adbin TEXT);
CREATE TABLE pg_collation (oid INTEGER, collname TEXT);
CREATE TABLE pg_description (objoid INTEGER, classoid TEXT, objsubid INTEGER, description TEXT);
CREATE TABLE pg_extension (extname TEXT, extversion TEXT);
CREATE TABLE pg_settings AS SELECT 'max_index_keys' AS name, '32' AS setting;

-- Stands for information_schema, a name that DuckDB keeps for itself.
CREATE SCHEMA standard;

CREATE TABLE standard.schemata AS
SELECT database_name AS catalog_name, nspname AS schema_name FROM pg_namespace, session;

CREATE TABLE standard.tables AS
SELECT database_name AS table_catalog, 'public' AS table_schema, relname AS table_name,
  'BASE TABLE' AS table_type
FROM pg_class, session ORDER BY oid;

CREATE TABLE standard.columns AS
SELECT database_name AS table_catalog, 'public' AS table_schema, table_name, name AS column_name,
  number AS ordinal_position, NULL::TEXT AS column_default,
  CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, sql_name AS data_type,
  short_name AS udt_name
FROM fields JOIN types ON types.oid = fields.type, session ORDER BY relation, number;
