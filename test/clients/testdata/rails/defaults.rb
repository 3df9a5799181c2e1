# Prints the value that a new row receives from a TEXT or JSON default after each operation, or the operation's error code.

require "logger"
require "stringio"
require "active_record"

ActiveRecord::Base.establish_connection(
  adapter: "mysql2", host: ARGV[0], port: ARGV[1], username: "root", encoding: "utf8mb4", database: "shop"
)
ActiveRecord::Migration.verbose = false
ActiveRecord::SchemaDumper.ignore_tables = [/\A(?!notes\z)/]
connection = ActiveRecord::Base.connection

class Note < ActiveRecord::Base; end

[[:text, "pending"], [:json, []], [:json, { "a" => "<\"é\\" }], [:json, "[]"]].each do |type, default|
  operations = {
    create: -> { Note.create! },
    insert_all: -> { Note.insert_all([Note.new(id: 1).attributes]) },
    load_schema: -> { eval(ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string) },
    change_null: -> { connection.change_column_null(:notes, :content, true) },
    change_with_default: -> { connection.change_column(:notes, :content, type, default: default, null: false) }
  }
  results = operations.map do |name, operation|
    connection.create_table(:notes, force: true) { |table| table.column(:content, type, default: default) }
    Note.reset_column_information
    operation.call
    content = (Note.first || Note.create!.reload).content
    "#{name} #{content == default ? "kept" : content.inspect}"
  rescue ActiveRecord::StatementInvalid => error
    "#{name} #{error.cause.error_number}"
  end
  puts "#{type}: #{results.join(", ")}"
end
