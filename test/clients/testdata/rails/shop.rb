# Migrates a shop, runs concurrent checkouts, loads its schema dump into a second database and reverts the migrations.

require "logger"
require "stringio"
require "active_record"

THREAD_COUNT = 8
CHECKOUTS_PER_THREAD = 5

def connect_to(database)
  ActiveRecord::Base.establish_connection(
    adapter: "mysql2", host: ARGV[0], port: ARGV[1], username: "root", encoding: "utf8mb4",
    database: database, pool: THREAD_COUNT + 1
  )
  ActiveRecord::Base.connection
end

def dump_schema
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

class Customer < ActiveRecord::Base
  has_many :orders, dependent: :destroy
end

class Tag < ActiveRecord::Base; end

class Product < ActiveRecord::Base
  has_and_belongs_to_many :tags
end

class Order < ActiveRecord::Base
  belongs_to :customer, touch: true
  has_many :line_items, dependent: :delete_all
  enum state: %i[placed paid]
end

class LineItem < ActiveRecord::Base
  belongs_to :product
end

def run_transaction(&body)
  ActiveRecord::Base.transaction(&body)
rescue ActiveRecord::Deadlocked
  retry
end

def check_out(email, payment_reference)
  customer = Customer.create_or_find_by!(email: email)
  run_transaction do
    product = Product.lock.find_by!(sku: "lamp")
    order = customer.orders.create!(payment_reference: payment_reference, total: product.price)
    order.line_items.create!(product: product, quantity: 1)
    raise ActiveRecord::Rollback if product.stock.zero?

    product.update!(stock: product.stock - 1)
  end
  run_transaction { Order.find_by(payment_reference: payment_reference)&.paid! }
end

ActiveRecord::Migration.verbose = false
%w[rails rails_test].each { |name| connect_to(nil).create_database(name) }
migrations = ActiveRecord::MigrationContext.new(File.join(__dir__, "migrate"), connect_to("rails").schema_migration)
migrations.migrate(1)
Product.create!(title: "Lamp", price: "19.90", stock: 30, details: { watts: 9 }, tags: Tag.create!([{}, {}]))
migrations.migrate
Product.reset_column_information
Product.update_all(sku: "lamp")
Product.first.tags.delete(Tag.first)
puts "version #{migrations.current_version}, #{Product.joins(:tags).count} tag, #{Product.first.details["watts"]} watts"

Array.new(THREAD_COUNT) do |thread|
  Thread.new { CHECKOUTS_PER_THREAD.times { |index| check_out("#{index}@example.com", "#{thread}-#{index}") } }
end.each(&:join)
puts "stock #{Product.first.stock}, #{Order.paid.count} paid, #{LineItem.count} items, total #{Order.sum(:total).to_s("F")}"
Customer.destroy_all
puts "#{Order.count + LineItem.count} rows left"

schema = dump_schema
migrations.migrate(0)
puts ActiveRecord::Base.connection.tables.sort.join(" ")
connect_to("rails_test")
eval(schema)
abort "the loaded schema differs:\n#{schema}\n#{dump_schema}" if dump_schema != schema || schema.include?("Could not dump")
